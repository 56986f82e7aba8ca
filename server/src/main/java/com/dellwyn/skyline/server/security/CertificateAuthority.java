package com.dellwyn.skyline.server.security;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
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

/** A new self-signed authority with a P-256 key, and the certificates that it issues. */
final class CertificateAuthority {
    record Identity(X509CertificateHolder certificate, PrivateKey privateKey) {}

    private static final X500Name NAME = new X500Name("CN=Skyline cluster authority");
    private static final Duration VALIDITY = Duration.ofDays(5 * 365);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

    private final SecureRandom random = new SecureRandom();
    private final KeyPair authorityKeys = generateKeys();

    Identity getIdentity() throws IOException {
        return issueIdentity(
                NAME,
                authorityKeys,
                Extension.create(Extension.basicConstraints, true, new BasicConstraints(0)),
                Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    Identity issueNodeIdentity(List<String> hostNames) throws IOException {
        GeneralName[] names = Stream.concat(
                        Stream.of(TlsFiles.NODE_NAME, "localhost", "127.0.0.1", "::1"), hostNames.stream())
                .distinct()
                .map(CertificateAuthority::createGeneralName)
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        return issueIdentity(
                new X500Name("CN=" + TlsFiles.NODE_NAME),
                generateKeys(),
                Extension.create(Extension.subjectAlternativeName, false, new GeneralNames(names)),
                Extension.create(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes)));
    }

    Identity issueClientIdentity() throws IOException {
        return issueIdentity(
                new X500Name("CN=Skyline client"),
                generateKeys(),
                Extension.create(
                        Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth)));
    }

    Identity issueIdentity(X500Name subject, KeyPair keys, Extension... extensions) throws IOException {
        Instant now = Instant.now();
        X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                NAME,
                new BigInteger(127, random),
                Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                Date.from(now.plus(VALIDITY)),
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
                    builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate())),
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
