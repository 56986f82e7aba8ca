# N56: updates were refused after a client's clock was corrected

**Found by.** An independent tester, a model.

**How it showed.** After one update with a clock an hour ahead, that client's updates were refused for an hour.

**Cause.** Stamps never fell. In Java, trucks also shared them by hash slot, so a busy truck advanced the others'.

**Fix.** The clients no longer read the wall clock for updates. See n04-updates-without-a-time.md.

**Cost.** That of N4.

**Tests.** `UpdateWriterTest.updateWithoutATimeGetsANumberAndGivenTimesStay`, and the first test of `updates.test.js` and of `test_updates.py`.
