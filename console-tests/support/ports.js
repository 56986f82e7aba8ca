import { once } from "node:events";
import { createServer } from "node:net";

/**
 * Returns two free ports from `firstPort` on. Each test file passes its own value below 8,400, where neither local clusters nor the
 * kernel assign ports, so none is taken before its server starts.
 * @param {number} firstPort
 */
export async function findFreePortPair(firstPort) {
  const ports = [];
  for (let port = firstPort; ports.length < 2; port++) {
    const server = createServer().listen(port, "127.0.0.1");
    const isFree = await once(server, "listening").then(
      () => true,
      () => false,
    );
    if (isFree) {
      await once(server.close(), "close");
      ports.push(port);
    }
  }
  return ports;
}
