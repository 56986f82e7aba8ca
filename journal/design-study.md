# The design study

Several entries cite figures from a study that preceded this repository. Its programs were not kept, so its figures are inputs to decisions, not results of this code.

## The load model

A model on a plane: 2,000,000 trucks, each with 4 fixes at a standard deviation of 50 m. 70% are in 200 metros whose sizes follow Zipf's law, and the rest are rural.
There are 40 regions and 30,000 pickups, at a threshold of 0.3. Anti-correlated criteria are three uniform values whose sum is normal, with a mean of 1.5 and a
deviation of 0.08. A figure is the mean of 12 queries or of 8 zones. [measuring-method.md](measuring-method.md) compares its answer sizes with the generator's.

## The replication trials

Apache Ratis and SOFAJRaft ran the expected log traffic at several batch intervals. The hardware and the number of runs are not recorded.
[replication-library.md](replication-library.md) repeats the trial of Ratis with a stated method. The other figures, such as the time of a membership change and the
age of cuts during handoffs, were not repeated.
