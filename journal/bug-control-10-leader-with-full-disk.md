# A leader with a full disk kept its leadership

**Found by.** A model that tested the control core, and those that stressed the system (stress 6, 7) and recorded
histories (history 13).

**Symptom.** No job was accepted beside two healthy standbys, and another site gained a useless segment every 2 s.

**Cause.** Only the number of reachable agents could make a leader resign, and a segment was written remotely first.

**Fix.** A broker that cannot store or index segments advertises 0 agents, so a standby with a current catalog
challenges it, and it challenges nobody. A segment is written locally first.

**Test.** tests/unit/test_election.py.
