# The console split a carrier's name at its comma

**Found by** an independent tester of 0.7.0, a model (F36).

**How it showed.** Excluding `Acme, Inc.` kept its trucks in a Live answer, and removed those of `Acme`.

**Cause.** A list had separators and no way to escape them. A pasted column was split the same way. A name with a space at its end could not be entered either.

**Fix.** A name in double quotes is a JSON string (`model/names.js`), and a malformed one is an error. A pasted range gives one name per cell. The form lists the applied names below each input, and tags are shown in the same syntax.

| Rejected | Why |
| --- | --- |
| One name per line | `acme, eagle`, which 0.7.0 asks for, would silently become one name. |
| CSV quoting | An input cannot hold a line break, which a carrier id may have. |

**Cost.** `Acme, Inc.` without quotes is still two names, which the form now shows. A name that begins with a double quote must be quoted.

**Tests.** "filters by names with separators, and shows how it has split a list", which fails on 0.7.0, and "a list can hold any name".
