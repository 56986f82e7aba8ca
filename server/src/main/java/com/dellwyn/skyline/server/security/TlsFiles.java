package com.dellwyn.skyline.server.security;

import com.linecorp.armeria.common.TlsKeyPair;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Principal;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.GeneralName;

/** The PEM files of one identity: the cluster's authority, a certificate with its chain, and its private key. */
public record TlsFiles(Path authorityCertificate, Path certificate, Path privateKey) {
    /** The DNS name and common name that only node certificates carry. Peers verify it instead of a host name. */
    public static final String NODE_NAME = "node.skyline.internal";

    public static boolean isNodeSubject(Principal subject) {
        return subject.getName().equals("CN=" + NODE_NAME);
    }

    /** Returns whether a peer would take a certificate with this DNS name for a node's. */
    static boolean matchesNodeName(String dnsName) {
        return dnsName.equalsIgnoreCase(NODE_NAME) || dnsName.equalsIgnoreCase(NODE_NAME.replaceFirst("^[^.]+", "*"));
    }

    /** Returns the certificate's DNS names and IP addresses. */
    static List<String> listHostNames(X509Certificate certificate) throws IOException {
        try {
            return Stream.ofNullable(certificate.getSubjectAlternativeNames())
                    .flatMap(Collection::stream)
                    .filter(name ->
                            List.of(GeneralName.dNSName, GeneralName.iPAddress).contains((Integer) name.getFirst()))
                    .map(name -> name.get(1).toString())
                    .toList();
        } catch (CertificateParsingException e) {
            throw new IOException(
                    "the certificate '%s' has invalid names".formatted(certificate.getSubjectX500Principal()), e);
        }
    }

    public TlsKeyPair readKeyPair() throws IOException {
        try {
            return TlsKeyPair.of(privateKey.toFile(), certificate.toFile());
        } catch (Exception e) {
            // Armeria also throws checked exceptions that it does not declare.
            throw new IOException(
                    "cannot read the key %s and the certificate %s: %s"
                            .formatted(privateKey, certificate, e.getMessage()),
                    e);
        }
    }
}
