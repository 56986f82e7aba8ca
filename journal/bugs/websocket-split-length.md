# N53: a valid WebSocket command closed its stream with 1002

**Found by** an independent tester, a model, when a TCP read ended between the two bytes of a frame's length.

**Cause.** `StreamDecoderInput.readUnsignedShort` in Armeria 1.35.0 does not mask its second byte.

**Failed attempt.** The sources of Armeria 1.44.0 have the fix, but its `armeria-bom` and `armeria-protobuf` could not be resolved. The releases
in between were not tried.

**Fix.** `WholeLengthFields` follows the frames, and holds back a header until its length is complete. Delete it with an upgrade; its test stays valid.

**Cost.** One copy of each command.

**Test.** `WholeLengthFieldsTest`.
