# gRPC clients got a JSON response

**Found by** a tester, a model, near the deadlines of calls. With Python's gRPC client, 6,000 calls with timeouts of 1 to 200 ms logged `invalid value key=content-type value=application/json` 10 times.

**Cause.** The client's timer cancels the call. Armeria passes that to the server's error handler, which wrote a JSON error to the cancelled stream.
An unknown method and a refused `Host` or `Origin` also got JSON, so the client's status had a dump of the response as its message.

**Fix.** A cancelled request gets no response. `Errors` answers every other failure of a gRPC call with a gRPC status. The same run then logged no such error.

**Wrong guess.** In both runs, 3% to 5% of the calls lost their connection, and the JSON was suspected. In the logged cases, that client had sent `RST_STREAM` for a stream that it never opened, which HTTP/2 defines as a connection error.

**Cost.** None.

**Test.** `GrpcErrorFormatTest`.
