# The first of nine overlapping jobs started after 58% of all data

**Found by** a model that reviewed the loosened checks: the limit had gone from one half to two thirds.

**Cause.** The read plan weighed the last and the mean end time. Both gain from reading the first job's last cartridge whole.

**Fix.** The time until any job ends has a price too. That gives 43%, and a makespan of 194 s instead of 190 s. Doubling
the weight of the mean changed nothing.

**Test.** `test_first_of_many_scattered_datasets_starts_before_half_of_them_are_staged`.
