package com.dellwyn.skyline.engine.zone;

/**
 * One worker's changes of a cut. A query without a window needs only the new value of each changed truck. A window also counts
 * its answer, so for it each change is the end of an old membership, the start of a new one, or both.
 */
final class BatchChanges {
    /** For the queries without a window. Its ranges may span windows too. */
    final ChangeLog answers = new ChangeLog();

    /** For windows. The values of old members are 1, which bounds their probability. */
    final ChangeLog oldMembers = new ChangeLog();

    final ChangeLog newMembers = new ChangeLog();

    long countBytes() {
        return answers.countBytes() + oldMembers.countRangeBytes() + newMembers.countRangeBytes();
    }

    void addChange(Query query, int owner, double valueBefore, double valueAfter) {
        int index = query.treeIndex;
        if (query.prefix == null) {
            answers.addChanges(index, index + 1, owner, query.toSentValue(valueAfter));
        } else {
            addToWindows(index, index + 1, owner, query.toSentValue(valueBefore) > 0, query.toSentValue(valueAfter));
        }
    }

    /** Adds a truck that is certain before the batch, after it or both to the queries with an index in [firstQuery, endQuery). */
    void addCertain(TileTree tree, int firstQuery, int endQuery, int owner, boolean wasCertain, boolean isCertain) {
        int windowCount = tree.countWindows(firstQuery, endQuery);
        if (windowCount > 0) {
            addToWindows(firstQuery, endQuery, owner, wasCertain, isCertain ? 1 : 0);
        }
        if (wasCertain != isCertain && windowCount < endQuery - firstQuery) {
            answers.addChanges(firstQuery, endQuery, owner, isCertain ? 1 : 0);
        }
    }

    /** Adds a change for the plain queries of one pickup. With equal values, only the truck's record has changed. */
    void addAtPickup(TileTree tree, int firstQuery, int endQuery, int owner, double valueBefore, double valueAfter) {
        int endTracked = tree.findFirstAbove(firstQuery, endQuery, Math.max(valueBefore, valueAfter), 0);
        if (endTracked == firstQuery) {
            return;
        }
        int endMember = tree.findFirstAbove(firstQuery, endTracked, valueAfter, QueryParameters.TRACKING_MARGIN);
        int windowCount = tree.countWindows(firstQuery, endTracked);
        if (windowCount > 0) {
            int endFormer = tree.findFirstAbove(firstQuery, endTracked, valueBefore, QueryParameters.TRACKING_MARGIN);
            oldMembers.addChanges(firstQuery, endFormer, owner, 1);
            newMembers.addChanges(firstQuery, endMember, owner, valueAfter);
        }
        if (valueBefore != valueAfter && windowCount < endTracked - firstQuery) {
            answers.addChanges(firstQuery, endMember, owner, valueAfter);
            answers.addChanges(endMember, endTracked, owner, 0);
        }
    }

    void moveTo(BatchChanges target) {
        answers.moveTo(target.answers);
        oldMembers.moveTo(target.oldMembers);
        newMembers.moveTo(target.newMembers);
    }

    private void addToWindows(int firstQuery, int endQuery, int owner, boolean wasMember, double value) {
        if (wasMember) {
            oldMembers.addChanges(firstQuery, endQuery, owner, 1);
        }
        if (value > 0) {
            newMembers.addChanges(firstQuery, endQuery, owner, value);
        }
    }
}
