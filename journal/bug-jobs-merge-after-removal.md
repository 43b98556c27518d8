# A merge completed on a part of its dependency's outputs

**Found by.** A model that tested dependencies.

**Symptom.** An output was removed while the merge waited, and the merge completed without it.

**Cause.** Only resolved inputs were protected from removal, and a job with `--after` resolves its datasets late.

**Fix.** The removal or rename of a dependency's output that a waiting job's dataset selects is refused, except for the
dependency's own tasks. The first fix missed indirect dependencies, and outputs outside a dependency's directory.

**Test.** `test_output_that_a_waiting_merge_selects_cannot_be_removed`,
`test_output_of_an_indirect_dependency_cannot_be_removed`.

**Cost.** A removal in a job's directory examines the live jobs once more.
