package com.dellwyn.skyline.server.gateway.admission;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;

/**
 * The unit to which a gateway charges requests: an HTTP/2 connection. An HTTP/1 client needs a connection per concurrent
 * request, so all those with the same address, token and user agent count as one.
 *
 * @param port 0 for HTTP/1
 */
record ClientKey(InetAddress address, int port, int headerHash) {
    static ClientKey fromRequest(ServiceRequestContext context) {
        InetSocketAddress peer = context.remoteAddress();
        RequestHeaders headers = context.request().headers();
        return new ClientKey(
                peer.getAddress(),
                context.sessionProtocol().isMultiplex() ? peer.getPort() : 0,
                Objects.hash(headers.get(HttpHeaderNames.AUTHORIZATION), headers.get(HttpHeaderNames.USER_AGENT)));
    }
}
