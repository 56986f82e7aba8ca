package com.dellwyn.skyline.server.security;

import com.linecorp.armeria.common.TlsKeyPair;
import java.nio.file.Path;
import java.security.Principal;

/** The PEM files of a node: the authority that it trusts, its certificate, and its PKCS #8 private key. */
public record TlsFiles(Path authorityCertificate, Path certificate, Path privateKey) {
    /** The DNS name and common name that only node certificates carry. Peers verify it instead of a host name. */
    public static final String NODE_NAME = "node.skyline.internal";

    public static boolean isNodeSubject(Principal subject) {
        return subject.getName().equals("CN=" + NODE_NAME);
    }

    public TlsKeyPair readKeyPair() {
        return TlsKeyPair.of(privateKey.toFile(), certificate.toFile());
    }
}
