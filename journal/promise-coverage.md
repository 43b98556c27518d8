# Promise coverage

Models ran these checks at f949805, before most fixes of 0.3.0. Of the 110 promises that were listed from the requirements and the
documents, all others are unchecked for this release, except by the test suite.

| Promises | Commit | Method |
| --- | --- | --- |
| P1, P2, P4, P5, P11, P15 to P19, P25, P27, P46, P52, P57, P58, P85, P88; in part P12, P21 to P24, P28, P32, P35, P62, P63 | f949805 | Random history, seed 9101: process, network and rollback faults, 1,503 requests; clean |
| The same | f949805 | Seed 9102: drains and a restore, 925 requests; [a restore's search hid outputs](bug-t4-3-search-hides-outputs.md) |
| The same | f949805 | Seed 9103: drains and disk faults, 3,358 requests; clean |
| P25, P27, P28 | f949805 | Ten jobs with tasks, under 25 cancellations and seven kills |
| P26, P29, P33, P35, P36, P96 | f949805 | One probe each |
| P85, P86 | f949805 | 10,500 names through two restores and a loss of all control state; 2% of the contents were read |
| P88, P90 | f949805 | Adding, draining and removing a site |
| P1, P4 | f949805 | Permuted disks |

The first row's promises are those of the three histories together. The histories ran on an overloaded machine.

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
