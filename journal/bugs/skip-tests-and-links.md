# N73: -DskipTests ran the integration tests, and links in the distribution led nowhere

Found by an independent tester, a model. Both contradict docs/cli.md.

## Cause

This version of Failsafe does not read the `skipTests` property. The archive lacked the journal and two source files that the manual links to.

## Fix

The POM passes the property, and the archive holds those files.

## Cost

A larger archive.

## Tests

`DocumentLinksIT`. The flag was checked by running the build with it, and has no test, because that would run Maven inside Maven.
