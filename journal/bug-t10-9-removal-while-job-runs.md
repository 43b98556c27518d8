# A job completes after its user has removed a finished task's output

A model that tested jobs removed the result of task 0 while task 1 ran. The job completed, with three of four results.

This is unchanged. `completed` promises that every output was saved whole and once, which holds: the removal is the owner's own
acknowledged request, and the same request a moment after the job's end gives the same directory. The manual promises a rerun only
to a `retry`. Failing the job, or refusing the removal, would break a program that fetches and removes results as tasks finish. That is
the only way to run a job whose results exceed the quota, and each retry would repeat all of its tasks.
