// Watches a pickup in Denver over WebSocket, adds a truck, and prints the answer once it includes that update.
// Usage: node examples/watch.mjs URL    (Node.js 20 needs --experimental-websocket)
const url = process.argv[2];
const answer = new Map();
let acknowledgement;

const socket = new WebSocket(url.replace(/^http/, "ws") + "/v1/watch");

socket.onopen = async () => {
  socket.send(JSON.stringify({ subscribe: { query_id: "q1", pickup: { lat: 39.74, lon: -104.99 }, threshold: 0.3 } }));
  const truck = { truck_id: "js-1", price_per_mile: 1.9, rating: 5, hours_left: 11, fixes: [{ lat: 39.75, lon: -105 }] };
  const response = await fetch(url + "/v1/updates", {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ updates: [truck] }),
  });
  const body = await response.json();
  const error = body.error ?? body.results[0].error;
  if (error) throw new Error(error.message);
  acknowledgement = body.results[0];
};

socket.onmessage = ({ data }) => {
  const frame = JSON.parse(data);
  if (frame.error) throw new Error(frame.error.message);
  for (const { reset, upserts, removals } of frame.answers) {
    if (reset) answer.clear();
    for (const truckId of removals) answer.delete(truckId);
    for (const { truck_id, probability } of upserts) answer.set(truck_id, probability);
    if (acknowledgement && BigInt(frame.cut[acknowledgement.partition]) >= BigInt(acknowledgement.sequence)) {
      console.log(JSON.stringify(Object.fromEntries(answer)));
      process.exit(0);
    }
  }
};

socket.onerror = socket.onclose = () => {
  throw new Error(`the connection to ${url} failed`);
};
