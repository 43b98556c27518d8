"""What users do: jobs, reads outside jobs, and saving, removing and renaming outputs."""

import contextlib

from msgspec.structs import replace

from costage.model.errors import ConflictError, CostageError, JobRefusedError, PathNotFoundError, QuotaExceededError
from costage.model.identity import Identity
from costage.model.jobs import ANY_SITE, JobKind, JobSpec, RevokePolicy
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.api.job_api import CancelJob, RetryJob, SubmitJob
from costage.protocol.api.user_api import RemoveOutput, RenameOutput
from tests.simulation.simulator.clients import Client
from tests.simulation.simulator.kernel import Task

USERS = ("ada", "bob")


class Workload:
    def __init__(self, cluster):
        self._cluster, self._random = cluster, cluster.kernel.random
        self.clients = []

    def schedule_actions(self, duration):
        actions = [self._submit_job, self._read_file, self._save_output, self._change_name]
        weights = [weight * self._random.uniform(0.2, 1) for weight in (4, 4, 4, 1)]
        for action in self._random.choices(actions, weights, k=self._random.randint(10, 28)):
            self._cluster.controller.call_later(duration * self._random.random() ** 1.5, self.start_action, action)

    def start_action(self, action, user=None, site=None):
        """Run `action(client, identity)` in a new client process."""
        cluster = self._cluster
        sites = [agent.site for agent in cluster.agents if agent.site != cluster.destroyed_site]
        site = site if site in sites else self._random.choice(sites)
        client = Client(cluster, f"client-{len(self.clients)}", site).start()
        self.clients.append(client)

        async def run_action():
            await action(client, Identity(user or self._random.choice(USERS)))
            client.crash()

        Task(run_action())

    def _draw_output_path(self, identity):
        return f"/outputs/{identity.user}/result-{self._random.randrange(3)}"

    def _draw_paths(self, identity, max_count):
        if self._random.random() < 0.15:
            return [self._draw_output_path(identity)]
        files = self._cluster.files
        first_index = int(len(files) * self._random.random() ** 1.5)
        return [file.path for file in files[first_index : first_index + self._random.randint(1, max_count)]]

    async def _submit_job(self, client, identity):
        generator, checker = self._random, self._cluster.reservations
        spec = JobSpec(
            tuple(self._draw_paths(identity, 8)),
            ("analyze",),
            generator.choices(list(JobKind), [6, 2, 1])[0],
            generator.choice([ANY_SITE, *(agent.site for agent in self._cluster.agents)]),
            worker_count=generator.randint(1, 4),
            rate=generator.choice([2e6, 5e6, 10e6]),
            time_limit=generator.choice([3.0, 10.0, 20.0]),
            name=client.name,
            on_revoke=generator.choice(list(RevokePolicy)),
        )
        if spec.kind is JobKind.COMPUTE and generator.random() < 0.4:
            spec = replace(spec, output_globs=("part-*",))
        try:
            # A user may repeat a submission under its name.
            for _ in range(generator.choice([1, 1, 2])):
                view = await client.broker.call_until_answered(identity, SubmitJob(spec, client.site))
                checker.check_submission(spec, view)
        except JobRefusedError as error:
            return checker.check_reason(client.name, str(error))
        except PathNotFoundError:
            return
        except ConflictError as error:
            # A repetition is refused if an output among the job's inputs has been replaced.
            state = self._cluster.state
            (job,) = (job for job in state.jobs.values() if job.spec.name == spec.name)
            file_ids = {state.outputs[path].file_id for path in spec.dataset if path in state.outputs}
            if "different input files" in str(error) and not file_ids.issubset(job.file_ids):
                return
            raise
        with contextlib.suppress(ConflictError):
            for request in (CancelJob(str(view.id)), RetryJob(str(view.id))):
                if generator.random() < 0.2:
                    await client.sleep(generator.uniform(0, 8))
                    await client.broker.call_until_answered(identity, request)
            if generator.random() < 0.5:
                while not self._cluster.state.job_statuses[view.id].state.is_final:
                    await client.sleep(1.0)
                await client.broker.call_until_answered(identity, RetryJob(str(view.id)))

    async def _read_file(self, client, identity):
        for path in self._draw_paths(identity, 2):
            with contextlib.suppress(CostageError):  # `ReadChecker` has judged the error.
                await client.read_file(identity, path)

    async def _save_output(self, client, identity):
        size = self._random.choice(
            [0, 5000, BLOCK_SIZE, *(self._random.randint(1, 9 * BLOCK_SIZE // 4) for _ in range(2))]
        )
        if self._random.random() < 0.15:
            client.call_later(self._random.uniform(0, 0.3), client.crash)
        with contextlib.suppress(ConflictError, QuotaExceededError):
            await client.save_output(identity, self._draw_output_path(identity), size)

    async def _change_name(self, client, identity):
        path, new_path = self._draw_output_path(identity), self._draw_output_path(identity)
        if path == new_path:
            return await self.remove_output(client, identity, path)
        self._cluster.durability.record_removal_request(path)
        with contextlib.suppress(ConflictError, PathNotFoundError):
            await self._cluster.names.send_request(client, identity, RenameOutput(path, new_path, True), path)

    async def reuse_name(self, client, identity):
        await client.sleep(0.01)
        await self.remove_output(client, identity, path := self._draw_output_path(identity))
        with contextlib.suppress(ConflictError, QuotaExceededError):
            await client.save_output(identity, path, 5000)

    async def remove_output(self, client, identity, path):
        self._cluster.durability.record_removal_request(path)
        with contextlib.suppress(ConflictError, PathNotFoundError):
            await self._cluster.names.send_request(client, identity, RemoveOutput(path), path)
