package com.dellwyn.skyline.server.security;

import com.google.common.collect.Comparators;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import com.linecorp.armeria.common.TlsKeyPair;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's authority, and the certificates with P-256 keys that it issues. */
final class CertificateAuthority {
    record Identity(X509CertificateHolder certificate, PrivateKey privateKey) {}

    private static final X500Name NAME = new X500Name("CN=Skyline cluster authority");
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(10 * 365);
    private static final Duration VALIDITY = Duration.ofDays(5 * 365);

    /** Apple's clients refuse a server certificate of more than 825 days. */
    private static final Duration GATEWAY_VALIDITY = Duration.ofDays(2 * 365);

    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
    private static final List<String> LOOPBACK_NAMES = List.of("localhost", "127.0.0.1", "0:0:0:0:0:0:0:1");

    private final SecureRandom random = new SecureRandom();
    private final X500Name name;
    private final KeyPair authorityKeys;

    /** No certificate outlives its authority, so that its own expiry is the one to watch. */
    private final Instant expiry;

    /** Creates a self-signed authority. */
    CertificateAuthority() {
        this(NAME, generateKeys(), Instant.now().plus(AUTHORITY_VALIDITY));
    }

    private CertificateAuthority(X500Name name, KeyPair authorityKeys, Instant expiry) {
        this.name = name;
        this.authorityKeys = authorityKeys;
        this.expiry = expiry;
    }

    /** {@code certificateFile} may also have other authorities, as during a rotation. */
    static CertificateAuthority load(Path certificateFile, Path keyFile) throws IOException {
        TlsKeyPair keyPair = new TlsFiles(certificateFile, certificateFile, keyFile).readKeyPair();
        X509Certificate certificate = keyPair.certificateChain().stream()
                .filter(candidate -> TlsValidator.isKeyPair(keyPair.privateKey(), candidate.getPublicKey()))
                .findFirst()
                .orElseThrow(() ->
                        new IOException("the key %s matches no certificate in %s".formatted(keyFile, certificateFile)));
        Instant expiry = certificate.getNotAfter().toInstant();
        if (expiry.isBefore(Instant.now())) {
            throw new IOException("the authority %s expired at %s".formatted(certificateFile, expiry));
        }
        return new CertificateAuthority(
                X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded()),
                new KeyPair(certificate.getPublicKey(), keyPair.privateKey()),
                expiry);
    }

    boolean isIssuerOf(X509Certificate certificate) {
        try {
            certificate.verify(authorityKeys.getPublic());
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    Identity getIdentity() throws IOException {
        return issueIdentity(
                name,
                authorityKeys,
                AUTHORITY_VALIDITY,
                Extension.create(Extension.basicConstraints, true, new BasicConstraints(0)),
                Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    Identity issueNodeIdentity() throws IOException {
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        return issueIdentity(
                new X500Name("CN=" + TlsFiles.NODE_NAME),
                generateKeys(),
                Extension.create(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(GeneralName.dNSName, TlsFiles.NODE_NAME))),
                Extension.create(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes)));
    }

    /** The certificate has neither a node's name nor the purpose of a client, so no peer accepts it in either direction. */
    Identity issueGatewayIdentity(List<String> hostNames) throws IOException {
        GeneralName[] names = Stream.concat(LOOPBACK_NAMES.stream(), hostNames.stream())
                .map(CertificateAuthority::createGeneralName)
                .distinct()
                .toArray(GeneralName[]::new);
        return issueIdentity(
                new X500Name("CN=Skyline gateway"),
                generateKeys(),
                GATEWAY_VALIDITY,
                Extension.create(Extension.subjectAlternativeName, false, new GeneralNames(names)),
                Extension.create(
                        Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth)));
    }

    Identity issueClientIdentity() throws IOException {
        return issueIdentity(
                new X500Name("CN=Skyline client"),
                generateKeys(),
                Extension.create(
                        Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth)));
    }

    Identity issueIdentity(X500Name subject, KeyPair keys, Extension... extensions) throws IOException {
        return issueIdentity(subject, keys, VALIDITY, extensions);
    }

    private Identity issueIdentity(X500Name subject, KeyPair keys, Duration validity, Extension... extensions)
            throws IOException {
        Instant now = Instant.now();
        X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                name,
                new BigInteger(127, random),
                Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                Date.from(Comparators.min(now.plus(validity), expiry)),
                subject,
                keys.getPublic());
        for (Extension extension : extensions) {
            builder.addExtension(extension);
        }
        try {
            JcaX509ExtensionUtils keyIds = new JcaX509ExtensionUtils();
            builder.addExtension(
                    Extension.subjectKeyIdentifier, false, keyIds.createSubjectKeyIdentifier(keys.getPublic()));
            builder.addExtension(
                    Extension.authorityKeyIdentifier,
                    false,
                    keyIds.createAuthorityKeyIdentifier(authorityKeys.getPublic()));
            return new Identity(
                    builder.build(new JcaContentSignerBuilder(
                                    TlsValidator.getSignatureAlgorithm(authorityKeys.getPublic()))
                            .build(TlsValidator.convertKey(authorityKeys.getPrivate(), authorityKeys.getPublic()))),
                    keys.getPrivate());
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("Cannot sign the certificate of " + subject, e);
        }
    }

    private static GeneralName createGeneralName(String host) {
        if (InetAddresses.isInetAddress(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!InternetDomainName.isValid(host.replaceFirst("^\\*\\.", ""))) {
            throw new IllegalArgumentException("host '%s' must be a DNS name or an IP address".formatted(host));
        }
        if (TlsFiles.matchesNodeName(host)) {
            throw new IllegalArgumentException("host '%s' is reserved for the certificate of nodes".formatted(host));
        }
        return new GeneralName(GeneralName.dNSName, host);
    }

    static KeyPair generateKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("This JDK cannot generate P-256 keys", e);
        }
    }
}
