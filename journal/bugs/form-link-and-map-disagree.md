# The console's form, link and map disagreed

Found by an independent tester, a model.

**Cause.** One invalid value kept the whole previous query for the map and the slider. Unknown parameters have no input, so the next edit dropped them. A query string was not read. Only a new radius fitted the map. The advice for a comma assumed a decimal comma.

**Fix.** The map and the slider follow the valid values. Unknown and repeated parameters stay errors until the link changes. A query string is moved into the fragment. A pickup from the form or a link fits the map. The advice shows both forms of number.

**Test.** Four tests in `console.test.js`, from "keeps the valid values and the errors of a link" on.
