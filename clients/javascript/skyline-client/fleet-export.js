/** @import {Gateways} from "./gateways.js" */
/** @import {ExportPage} from "./messages.js" */
import { SkylineError } from "./errors.js";
import { createClosedError } from "./gateways.js";

/**
 * Yields the lines of one export as they arrive. It retries only until the response starts, because a retry has another cut.
 * @param {Gateways} gateways
 * @returns {AsyncGenerator<ExportPage, void>}
 */
export async function* readExport(gateways) {
  /** @type {Response} */
  const response = await gateways.callWithRetries("/v1/export?cut=body", undefined, undefined, { isStream: true });
  const reader = /** @type {ReadableStream} */ (response.body).pipeThrough(new TextDecoderStream()).getReader();
  /** @type {number[] | undefined} */
  let cut;
  let updateCount = 0;
  let partialLine = "";
  try {
    for (let text; (text = await readChunk(gateways, reader)) !== undefined;) {
      const lines = (partialLine + text).split("\n");
      partialLine = lines.pop() ?? "";
      const updates = lines.map((line) => JSON.parse(line));
      cut ??= updates.shift()?.cut;
      updateCount += updates.length;
      if (cut) {
        yield { cut, updates };
      }
    }
  } finally {
    reader.cancel().catch(() => {});
  }
  // A proxy can end a response that the gateway has aborted as if it were complete.
  const expectedCount = response.headers.get("skyline-truck-count");
  if (!cut || String(updateCount) !== expectedCount) {
    throw new SkylineError("UNAVAILABLE", `the export ended after ${updateCount} of ${expectedCount} updates`);
  }
}

/**
 * Returns undefined at the end.
 * @param {Gateways} gateways
 * @param {ReadableStreamDefaultReader<string>} reader
 */
async function readChunk(gateways, reader) {
  if (gateways.isClosed) {
    throw createClosedError();
  }
  let timer;
  /** @type {Promise<never>} */
  const timeout = new Promise((_, reject) => {
    timer = setTimeout(
      () => reject(new SkylineError("DEADLINE_EXCEEDED", `the export was silent for ${gateways.timeoutMs} ms`)),
      gateways.timeoutMs,
    );
  });
  try {
    return (await Promise.race([reader.read(), timeout])).value;
  } catch (cause) {
    throw cause instanceof SkylineError ? cause : new SkylineError("UNAVAILABLE", "the export was aborted", { cause });
  } finally {
    clearTimeout(timer);
  }
}
