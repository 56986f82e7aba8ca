package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.proto.ClockReport;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.proto.ReplicaMemory;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.StateMachine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What the control agent needs from the rest of its node. Called from one thread, which may block briefly. */
public interface LocalRoles {
    Replica<?> openPartition(int partition, List<Integer> initialNodeIds);

    <R> Replica<R> openControlGroup(List<Integer> initialNodeIds, StateMachine<R> stateMachine);

    /** Returns the groups that had state on disk when this process started. */
    Set<Integer> getRecoveredGroupIds();

    void deleteReplica(int groupId);

    /** Keeps the groups that {@code isPaused} selects out of Raft, until the next call. */
    void pauseGroups(IntPredicate isPaused);

    /** Throws unless a new replica of {@code partition}, which has none here, could create its files. */
    void checkStorageWritable(int partition) throws IOException;

    /** Returns why no replica of this node can take part in its group, or null. Called from any thread. */
    @Nullable
    String getStorageFailure();

    List<PartitionLoad> getPartitionLoads();

    List<ZoneLoad> getZoneLoads();

    /** Returns the names of the zones with a task that does not end. */
    List<String> listStuckZones();

    /** Starts those of {@code zones} that no node serves, and returns whether all of them keep up. */
    boolean tryLoadZones(List<ZoneKey> zones);

    boolean isWarmingUp();

    /** Returns whether an engine has a backlog while the node has no free CPU time. */
    boolean isOverloaded();

    ReplicaMemory getReplicaMemory();

    ClockReport getClockReport();

    /**
     * Returns the share of the gateway's zones whose cuts were recently older than 1 s, or empty if it has none. Must be
     * called several times a second.
     */
    OptionalDouble measureLateCutShare();

    Map<String, Double> getMetrics();
}
