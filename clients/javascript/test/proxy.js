/** @import {AddressInfo, Socket} from "node:net" */
import { once } from "node:events";
import { connect, createServer } from "node:net";

/** A TCP proxy on loopback that can delay or lose a gateway's responses. */
export class Proxy {
  url = "";
  /** The target of new connections. */
  gatewayUrl = "";
  delayMs = 0;
  refusesConnections = false;
  #server = createServer();
  /** @type {Set<{client: Socket, losesResponse: boolean}>} */
  #connections = new Set();

  /** @param {string} gatewayUrl */
  static async start(gatewayUrl) {
    const proxy = new Proxy();
    const { protocol } = new URL(gatewayUrl);
    proxy.gatewayUrl = gatewayUrl;
    proxy.#server.on("connection", (client) => {
      if (proxy.refusesConnections) {
        client.destroy();
        return;
      }
      const { hostname, port } = new URL(proxy.gatewayUrl);
      proxy.#forwardBytes(client, connect(Number(port), hostname));
    });
    await once(proxy.#server.listen(0, "127.0.0.1"), "listening");
    proxy.url = `${protocol}//127.0.0.1:${/** @type {AddressInfo} */ (proxy.#server.address()).port}`;
    return proxy;
  }

  /** Each open connection breaks when the gateway next responds on it. */
  loseNextResponses() {
    this.#connections.forEach((connection) => (connection.losesResponse = true));
  }

  close() {
    this.#server.close();
    this.#connections.forEach(({ client }) => client.destroy());
  }

  /**
   * @param {Socket} client
   * @param {Socket} gateway
   */
  #forwardBytes(client, gateway) {
    const connection = { client, losesResponse: false };
    this.#connections.add(connection);
    let lastWrite = Promise.resolve();
    client.pipe(gateway);
    gateway.on("data", (bytes) => {
      const delay = new Promise((resolve) => setTimeout(resolve, this.delayMs));
      lastWrite = Promise.all([lastWrite, delay]).then(() => {
        if (connection.losesResponse) {
          client.destroy();
        } else {
          client.write(bytes);
        }
      });
    });
    for (const socket of [client, gateway]) {
      socket.on("error", () => socket.destroy());
      socket.on("close", () => {
        this.#connections.delete(connection);
        client.destroy();
        gateway.destroy();
      });
    }
  }
}
