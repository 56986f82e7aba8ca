# An invalid line of the tokens' file kept revoked tokens valid, and errors quoted tokens

**Known** as K41. An independent tester of 0.7.0, a model, also saw a mistaken `NAME=TOKEN` line in the log, and `?access_token=` in a 404 (F59).

**Cause.** The file was loaded whole or not at all, because failing closed would turn a typing error into an outage. Its errors quoted the supposed level, and the 404 quoted the path with its query.

**Fix.** Each line stands alone. An invalid one grants nothing, the others apply, and the alert fires. An error gives the line's number and no text of it. Errors name a route without its parameters.

**Cost.** A typing error now locks out the token of that line. A line can no longer be continued with a backslash. At the start, an invalid line still ends the node.

**Remains.** A file that is missing or unreadable says nothing about any token, so its last contents stay in use. Revoking all would make a wrong file mode an outage.

**Tests.** `SecurityDirectoryTest.invalidLinesDelayNoRevocation` and `errorOfALineWithATokenDoesNotQuoteIt`, and the 404 in `HttpApiTest`.
