# Promise coverage

Models that did not write the code ran these checks; f949805 precedes most fixes of 0.3.0. Of the 110 promises that were listed from the requirements and the
documents, all others are unchecked for this release, except by the test suite.

| Promises | Commit | Method |
| --- | --- | --- |
| P1, P2, P4, P5, P11, P15 to P19, P25, P27, P46, P52, P57, P58, P85, P88; in part P12, P21 to P24, P28, P32, P35, P62, P63 | f949805 | Random history, seed 9101: process, network and rollback faults, 1,503 requests; clean |
| The same | f949805 | Seed 9102: drains and a restore, 925 requests; [a restore's search hid outputs](cause-recovery-search.md) |
| The same | f949805 | Seed 9103: drains and disk faults, 3,358 requests; clean |
| P25, P27, P28 | f949805 | Ten jobs with tasks, under 25 cancellations and seven kills |
| P26, P29, P33, P35, P36, P96 | f949805 | One probe each |
| P85, P86 | f949805 | 10,500 names through two restores and a loss of all control state; 2% of the contents were read |
| P88, P90 | f949805 | Adding, draining and removing a site |
| P1, P4 | f949805 | Permuted disks |
| P1, P2, P4, P12, P15 to P19, P23, P25, P27, P46 | 521396f | Two random histories on five interfaces, with site losses: 9,045 requests and 80 jobs; clean |
| P3, P51, P88, P106 | 521396f | Three random runs with small caches, drains and failovers: 189 jobs; clean. Directed cases found T7-2 (P21) and T7-3 (P49). |
| P5, P58 | 521396f | 18 cases of `EIO`, `EROFS`, fsync errors and hung disks; every read and save succeeded |
| P13, P53, P54 | 521396f | Both tape backends against mocks that fail at random; found T7-4. Directed cases found T7-1 and T7-5. |
| P25, P27, P28, P36 | 521396f | Six jobs, cancelled and retried at random on both backends, against checksums from outside. Directed cases found T8-1 to T8-8. |
| P29, P30, P33, P71, P72, P76 | 521396f | One probe each |
| P18, P19, P64, P65 | 521396f | About 1,200 interrupts of reads and saves; forks; pandas, pyarrow, h5py and uproot |
| P69, P70 | 521396f | 24 program sequences on the mount and on a local disk; five differed, by documented rules or for lack of `fallocate` |
| P4, P27, P46, P85 to P87 | 521396f | Stopped upgrades from 8d81a88 and, with two-disk hosts, from ed2c651, with queued jobs and restores of old backups. Source trees replaced `pip install`. |
| P2, P15 to P19, P21, P23, P25, P27, P28, P36, P85, P86, P88 | b57c579 | Three recorded histories with erased sites, drains and restores: 4,138 file operations and 52 jobs; found T10-11. Directed cases found T10-1 to T10-10. |
| P65, P68 to P70, P72, P77, P92, P101, P102 | b57c579 | About 60 programs on the mount and a local disk, the libraries and the released examples, with and without root, without faults; found T11-1 to T11-14 |
| P85 to P87, P90, P91, P99, P100, P103 | b57c579 | One run each of key rotation, bans, quotas, a site's removal, configuration changes and `join` archives; found T12-1 to T12-7 |
| P1, P2, P5, P15 to P19, P25, P27, P46 | 762bfe3 | Three recorded histories with erased and reverted disks and a lost site: 3,072 file requests and 94 jobs; clean. Directed cases found T13-1 to T13-4. |
| P1, P2, P5, P15 to P20, P24, P25, P27, P28, P36, P46 | e786f2a | Six recorded histories with kills, partitions, lost disks and sites, and restores; no lost save or wrong byte. Directed cases found T16-1 to T16-5. |
| P15, P17 to P19, P65, P68 to P70, P72 | e786f2a | 1,450 conditional changes under faults, 110 mount sequences, 200 globs and 25 failing writers; found T17-1 to T17-9 |
| P11, P85 to P88, P90, P93 | e786f2a | One run each of a site's drain and removal, restores, and upgrades from both releases; found T18-1 to T18-4 |
| The first row's, and P3 | 31c5e005 (0.4.0) | [Six histories](promise-check-of-the-release.md#histories) up to this commit, one of 30 minutes, also over `root://` and with outputs that move to tape; no wrong byte and no lost output |
| P2, P15, P16 | ef8c57d2 (0.4.0) | [A history on 15 machines](full-size-runs.md) with 118 power losses; clean |
| Those that earlier bugs broke | e67d1160 to 31c5e005 | [184 reproductions](promise-check-of-the-release.md#reproductions-of-earlier-bugs); none showed a bug |
| P4, P25, P27, P36, P46, P85 | 31c5e005 | [Upgrades from three releases](promise-check-of-the-release.md#installation-and-upgrades), with failed jobs; found a doubled append, which is fixed |

The first row's promises are those of the three histories together. Those histories ran on an overloaded machine. No history covers HTCondor, Slurm, the laptop relay, a real tape system or a rolling upgrade.

| Id | Subject | Id | Subject |
| --- | --- | --- | --- |
| P1 | Reads match the checksum | P28 | A task's outputs appear together |
| P2 | Acknowledged outputs are at two sites | P29 | No task overwrites another's output |
| P4 | One recall in a window | P32 | Shares and tasks |
| P5 | Faults delay reads, and fail none | P33 | The copy of the submit directory |
| P11 | No unverified or foreign bytes | P35 | `--after` |
| P12 | Corrupt copies are repaired | P36 | `retry` and `--exclude` |
| P15 | An acknowledgement follows fsync and the commit | P46 | Submissions survive, and launch once |
| P16 | Names survive a site | P52 | A second recall has a cause |
| P17 | Lookups see acknowledged versions | P57 | Listings recall nothing |
| P18 | A request takes effect at most once | P58 | Outages fail no read or listing |
| P19 | Concurrent appends and updates | P62 | A standby takes over |
| P21 | Lost replicas are rebuilt | P63 | Timeouts of commands |
| P22 | A site survives a disk or host | P85 | `restore` |
| P23 | Empty and old disks recover | P86 | The loss of etcd or of all control state |
| P24 | An open output keeps its version | P88 | `drain` |
| P25 | `completed` means a whole result | P90 | Adding and removing sites |
| P26 | A failed read fails its job | P96 | Scopes and shares |
| P27 | A finished task never runs again | | |
