# A checkout's Kafka plugin keeps the jars of its earlier version

**Found by** a model, while it fixed the connectors. After the version's change, two scripts still showed fixed bugs.

**Cause.** The jars have the version in their names, and nothing emptied `connectors/target/plugins`. The worker loaded those of 0.7.0, and the distribution copies that directory.

**Fix.** The build empties it before it packages the plugin.

**Test.** None in the repository. A build removed a planted old jar.
