# F19: a source with a new topic publishes no export

**Found by** an independent tester of 0.7.0, a model. After a change of `topic`, the new topic had only the trucks that changed, and the task stayed `RUNNING`.

**Cause.** The offset did not name its topic.

**Fix.** It does, and the offset of another topic starts an export. An offset of 0.7.0 counts for the present topic, so change the topic and the plugin in separate steps.

**Test.** `FleetReaderTest.anotherTopicGetsAnExportAndTheSameOneContinues`.
