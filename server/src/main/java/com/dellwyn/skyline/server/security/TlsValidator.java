package com.dellwyn.skyline.server.security;

import com.google.common.base.Throwables;
import com.google.common.net.InetAddresses;
import com.linecorp.armeria.common.TlsKeyPair;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import java.util.Set;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;

/** Finds the faults in a node's TLS files that would fail every handshake, which gRPC reports as "io exception". */
final class TlsValidator {
    private static final Set<ASN1Encodable> SUPPORTED_CURVES =
            Set.of(SECObjectIdentifiers.secp256r1, SECObjectIdentifiers.secp384r1);

    private TlsValidator() {}

    /** Throws an exception whose message names the file and the cause. */
    static void validateNodeFiles(TlsFiles tls) throws IOException {
        X509Certificate[] chain = readMatchingKeyPair(tls).certificateChain().toArray(X509Certificate[]::new);
        if (!TlsFiles.isNodeSubject(chain[0].getSubjectX500Principal())) {
            throw new IOException("the certificate %s has the subject '%s', but must have 'CN=%s'"
                    .formatted(tls.certificate(), chain[0].getSubjectX500Principal(), TlsFiles.NODE_NAME));
        }
        X509TrustManager trustManager = Credentials.createTrustManager(tls.authorityCertificate());
        requireSupportedSignatures(tls, chain, List.of(trustManager.getAcceptedIssuers()));
        try {
            // A node is both client and server of its own peer port. TLS 1.3 names no key exchange algorithm.
            trustManager.checkClientTrusted(chain, "UNKNOWN");
            trustManager.checkServerTrusted(chain, "UNKNOWN");
            requireNodeName(tls, chain[0]);
        } catch (CertificateException e) {
            throw new IOException(
                    "the certificate %s is not valid under the authority %s: %s"
                            .formatted(tls.certificate(), tls.authorityCertificate(), Throwables.getRootCause(e)),
                    e);
        }
    }

    /** Accepts any authority, because only clients verify the public port. */
    static TlsKeyPair readGatewayKeyPair(TlsFiles tls) throws IOException {
        TlsKeyPair keyPair = readMatchingKeyPair(tls);
        X509Certificate certificate = keyPair.certificateChain().getFirst();
        if (TlsFiles.isNodeSubject(certificate.getSubjectX500Principal())
                || TlsFiles.listHostNames(certificate).stream().anyMatch(TlsFiles::matchesNodeName)) {
            throw new IOException("the certificate %s names '%s', which only the certificate of nodes may"
                    .formatted(tls.certificate(), TlsFiles.NODE_NAME));
        }
        try {
            certificate.checkValidity();
        } catch (CertificateException e) {
            throw new IOException("the certificate %s is not valid now: %s".formatted(tls.certificate(), e), e);
        }
        return keyPair;
    }

    /** The trust manager accepts EdDSA only outside a handshake, which checks the chain up to its first trusted certificate. */
    private static void requireSupportedSignatures(TlsFiles tls, X509Certificate[] chain, List<X509Certificate> trusted)
            throws IOException {
        for (X509Certificate certificate : chain) {
            if (trusted.contains(certificate)) {
                return;
            }
            if (certificate.getSigAlgName().startsWith("Ed")) {
                throw new IOException("the certificate '%s' in %s has an %s signature instead of RSA or ECDSA"
                        .formatted(
                                certificate.getSubjectX500Principal(), tls.certificate(), certificate.getSigAlgName()));
            }
        }
    }

    /** Peers match the subject only if the certificate has no DNS name. */
    private static void requireNodeName(TlsFiles tls, X509Certificate certificate) throws IOException {
        List<String> dnsNames = TlsFiles.listHostNames(certificate).stream()
                .filter(name -> !InetAddresses.isInetAddress(name))
                .toList();
        if (!dnsNames.isEmpty() && dnsNames.stream().noneMatch(TlsFiles::matchesNodeName)) {
            throw new IOException("the certificate %s has the DNS names %s, but must also have '%s'"
                    .formatted(tls.certificate(), dnsNames, TlsFiles.NODE_NAME));
        }
    }

    private static TlsKeyPair readMatchingKeyPair(TlsFiles tls) throws IOException {
        TlsKeyPair keyPair = tls.readKeyPair();
        PublicKey publicKey = keyPair.certificateChain().getFirst().getPublicKey();
        if (!isSupportedKey(publicKey)) {
            throw new IOException(
                    "the key %s must be an RSA key, or an EC key on P-256 or P-384".formatted(tls.privateKey()));
        }
        if (!isKeyPair(keyPair.privateKey(), publicKey)) {
            throw new IOException(
                    "the key %s does not match the certificate %s".formatted(tls.privateKey(), tls.certificate()));
        }
        return keyPair;
    }

    /** The TLS provider offers no other signature scheme in a handshake, although the JDK signs with more. */
    private static boolean isSupportedKey(PublicKey key) {
        return key instanceof ECPublicKey
                ? SUPPORTED_CURVES.contains(SubjectPublicKeyInfo.getInstance(key.getEncoded())
                        .getAlgorithm()
                        .getParameters())
                : key.getAlgorithm().equals("RSA");
    }

    static String getSignatureAlgorithm(PublicKey key) {
        return key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA";
    }

    /** Armeria's parser returns a key of another provider, which the JDK cannot sign with. */
    static PrivateKey convertKey(PrivateKey privateKey, PublicKey publicKey) throws GeneralSecurityException {
        return KeyFactory.getInstance(publicKey.getAlgorithm())
                .generatePrivate(new PKCS8EncodedKeySpec(privateKey.getEncoded()));
    }

    static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey) {
        try {
            Signature signature = Signature.getInstance(getSignatureAlgorithm(publicKey));
            signature.initSign(convertKey(privateKey, publicKey));
            byte[] emptyMessageSignature = signature.sign();
            signature.initVerify(publicKey);
            return signature.verify(emptyMessageSignature);
        } catch (GeneralSecurityException e) {
            return false;
        }
    }
}
