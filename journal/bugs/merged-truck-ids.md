# N65: an import merged trucks

Found by an independent tester, a model. Two trucks with the id `3.56938E14` became one, and an export and import removed a trailing U+3000 from an id.

## Cause

The check of rounded ids required a plus sign. The writer quoted only ASCII white space, and the parser trims all of it.

## Fix

An id with a decimal separator and an exponent is refused with or without the sign; `12E5` stays valid. The export quotes every cell that the importer would trim.

## Cost

A real id of that form needs a leading apostrophe.

## Tests

`DamagedFileTest.refusesCompactDatesAndRoundedIds` and `idThatEndsInAnyWhiteSpaceSurvivesAnExport`.
