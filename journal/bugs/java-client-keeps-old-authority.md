# A running Java client lost the cluster when its authority was replaced

**Found by** an independent tester of 0.7.0, a model. After the documented steps, the client's next connection failed with "certificate is not trusted", until its process restarted. The Kafka connectors use that client.

**Cause.** It read the CA file once.

**Fix.** After a failed handshake it reads the file again, and replaces its channels if the contents have changed. gRPC's reloading trust manager would need a timer thread.

**Limit.** JavaScript and Python get their trust from the runtime or from the caller's `ssl_context`, so the procedure now restarts them in its first step.

**Test.** `TrustedAuthorityTest`.
