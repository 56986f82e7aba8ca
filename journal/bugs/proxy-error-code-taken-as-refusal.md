# JavaScript and Python took a proxy's own error code as a refusal

**Found by** an independent tester of 0.7.0, a model. A proxy forwarded a hold, and answered `{"error": {"code": 504, ...}}`. The call failed with that code, which means that nothing has changed, and the truck was held.

**Cause.** The clients accepted any code from such a body, and each code outside the list of unknown outcomes is final. Java gets only gRPC's codes.

**Fix.** A body counts as the gateway's only if its code is one of gRPC's names. Otherwise the HTTP status decides, as for a proxy's HTML page.

**Tests.** "a proxy's own error code is no refusal", and its equivalent in Python.
