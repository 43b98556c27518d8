"""The faults. Each seed enables a random subset of the kinds, so that some seeds repeat one kind many times."""

import contextlib
import functools

from costage.model.errors import ConflictError, CostageError, QuotaExceededError, UsageError
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.api.admin_api import SetDraining
from costage.protocol.api.upload_api import CommitUpload
from tests.simulation.simulator.brokers import SERVICE
from tests.simulation.simulator.clients import Client
from tests.simulation.simulator.invariants.reads import MAX_READ_DELAY
from tests.simulation.simulator.kernel import Task
from tests.simulation.simulator.rollbacks import attempt_vote

MIN_SITE_CAPACITY = 22 * BLOCK_SIZE
"""No removal leaves a site with less, so that the outputs still fit."""


class FaultInjector:
    def __init__(self, cluster, duration):
        self._cluster, self._random = cluster, cluster.kernel.random
        self._end_time = duration + cluster.config.server_lost_timeout
        self._leaving_names = set()
        self._has_destroyed_site = self._is_rolling_back = False
        self.tasks = []

    def schedule_faults(self, duration, fault_names):
        kinds = [getattr(self, name) for name in dir(self) if name.startswith("inject_")]
        kinds = self._random.sample(kinds, self._random.randint(2, len(kinds)))
        kinds = [getattr(self, f"inject_{name}") for name in fault_names] or kinds
        for kind in self._random.choices(kinds, k=self._random.randint(2, 16)):
            self._cluster.controller.call_later(self._random.uniform(1, duration), self._start_fault, kind)

    def _start_fault(self, kind):
        self._cluster.kernel.trace("FAULT", kind.__name__)
        self._cluster.event_counts[kind.__name__] += 1
        self.tasks.append(Task(kind()))

    async def _hold_fault(self, *targets):
        """Wait for a time that may end before a fault is detected, or only after its servers count as lost."""
        cluster, names = self._cluster, [getattr(target, "name", target) for target in targets]
        limit = self._random.choice([1.0, 6.0, 2.5 * cluster.config.server_lost_timeout])
        duration = max(min(self._random.uniform(0.2, 1) * limit, self._end_time - cluster.kernel.now), 0.0)
        cluster.kernel.trace("FAULT holds", names, f"for {duration:.3f} s")
        await cluster.controller.sleep(duration)
        cluster.kernel.trace("FAULT ends", names)

    def _draw_servers(self):
        """Return one to three servers of one site."""
        site = self._random.choice(self._cluster.list_servers()).site
        servers = self._cluster.list_servers(site)
        return self._random.sample(servers, min(self._random.choice([1, 1, 2, 2, 3]), len(servers)))

    def _draw_processes(self, *, has_disk=False):
        cluster = self._cluster
        leaders = [broker for broker in cluster.brokers if broker.is_leader] or cluster.brokers
        group = self._random.choice([None, None, cluster.agents, cluster.movers] + [leaders] * (not has_disk))
        return [self._random.choice(group)] if group else self._draw_servers()

    async def _restart_processes(self, processes, change_disk=lambda process: None):
        for process in processes:
            process.crash()
            change_disk(process)
        await self._hold_fault(*processes)
        for process in processes:
            self._cluster.start_process(process)

    async def _set_attribute(self, targets, name, value, normal_value):
        for target in targets:
            setattr(target, name, value)
        await self._hold_fault(*targets)
        for target in targets:
            setattr(target, name, normal_value)

    async def inject_crash(self):
        await self._restart_processes(self._draw_processes())

    async def inject_power_loss(self):
        """Brokers and block servers acknowledge nothing unsynced, so for them a power loss is a crash."""
        cluster = self._cluster
        processes = cluster.list_processes(self._random.choice(cluster.agents).site)
        await self._restart_processes(
            processes, lambda process: process in cluster.agents + cluster.movers and process.cut_power()
        )

    async def inject_empty_disk(self):
        processes = self._draw_processes(has_disk=True)
        await self._restart_processes(processes, lambda process: process.replace_disk(process.create_disk()))

    async def inject_old_disk(self):
        disks = {process: process.copy_disk() for process in self._draw_processes(has_disk=True)}
        await self._hold_fault("snapshot")
        processes = [process for process in disks if not process.is_retired]
        await self._restart_processes(processes, lambda process: process.replace_disk(disks[process]))

    async def inject_pause(self):
        processes = [process for process in self._draw_processes() if process.is_running]
        await self._set_attribute(processes, "is_paused", True, False)
        for process in processes:
            process.resume()

    async def inject_mute_peer(self):
        await self._set_attribute(self._draw_processes(), "is_mute", True, False)

    async def inject_partition(self):
        sites = [site.name for site in self._cluster.config.sites]
        site, *others = self._random.sample(sites, self._random.choice([2, len(sites), len(sites)]))
        outgoing, incoming = [(site, other) for other in others], [(other, site) for other in others]
        links = self._random.choice([outgoing, incoming, outgoing + incoming])
        self._cluster.network.blocked_links.update(links)
        await self._hold_fault(*links)
        self._cluster.network.blocked_links.subtract(links)

    async def inject_cut_link(self):
        """The link between a reader and a site with its file stays cut for longer than a read may wait."""
        first, second = self._random.sample(self._cluster.broker_sites, 2)
        path = self._random.choice(self._cluster.files).path

        async def read_file(client, identity):
            with contextlib.suppress(CostageError):  # `ReadChecker` has judged the error.
                await client.read_file(identity, path)

        self._cluster.workload.start_action(read_file, site=first)
        await self._cluster.controller.sleep(3.0)
        self._cluster.network.blocked_links.update(links := [(first, second), (second, first)])
        self._cluster.workload.start_action(read_file, site=second)
        await self._cluster.controller.sleep(MAX_READ_DELAY + self._random.uniform(2, 12))
        self._cluster.network.blocked_links.subtract(links)

    def _set_isolation(self, site, is_isolated):
        for other in self._cluster.broker_sites:
            for link in [(site, other), (other, site)] * (other != site):
                self._cluster.network.blocked_links[link] += 1 if is_isolated else -1

    async def inject_site_rollback(self):
        """Every disk of a site returns old, and at first reaches only a site that has missed the same commits."""
        cluster, etcd = self._cluster, self._cluster.etcd
        if self._is_rolling_back:
            return
        self._is_rolling_back = True
        site, outdated_site, current_site = self._random.sample(cluster.broker_sites, 3)
        self._set_isolation(outdated_site, True)
        disks = {each: each.copy_disk() for each in cluster.list_processes(site) if each not in cluster.brokers}
        position = max(map(etcd.member_positions.__getitem__, cluster.broker_sites), key=lambda each: each.sequence)
        etcd.member_positions.update(dict.fromkeys(cluster.broker_sites, position))
        await self._hold_fault("snapshot", site, outdated_site)
        self._set_isolation(current_site, True)
        self._set_isolation(outdated_site, False)
        etcd.member_positions[site], etcd.non_voting_site = position, site
        for process in cluster.list_processes(site):
            process.crash()
            if process in disks and not process.is_retired:
                process.replace_disk(disks[process])
            cluster.start_process(process)
        attempt_vote(cluster)
        await self._hold_fault(current_site)
        self._set_isolation(current_site, False)
        while etcd.non_voting_site and cluster.kernel.now < self._end_time:
            attempt_vote(cluster)
            await cluster.controller.sleep(0.5)
        # If a member is gone for good, the operator restores the quorum.
        etcd.non_voting_site, self._is_rolling_back = None, False

    async def _delay_requests(self, should_delay, wait, *, is_only_copy):
        """Deliver the chosen requests to the brokers after `wait()`, as an agent does when it is resumed."""
        cluster, deliveries = self._cluster, []

        def intercept_request(source, destination, arguments, deliver):
            if is_delayed := destination in cluster.brokers and should_delay(source, arguments[-1]):
                deliveries.append((destination, deliver))
            return is_delayed and is_only_copy

        cluster.network.interceptors.append(intercept_request)
        await wait()
        cluster.network.interceptors.remove(intercept_request)
        cluster.event_counts["late request"] += len(deliveries)
        for destination, deliver in deliveries:
            destination.call_later(self._random.uniform(0, 0.2), deliver)

    async def inject_late_requests(self):
        """Their senders have long had an answer through another path."""
        workload = self._cluster.workload
        workload.start_action(workload.reuse_name)
        site, start = workload.clients[-1].site, self._cluster.kernel.now
        wait = functools.partial(self._cluster.controller.sleep, self._random.uniform(1, self._end_time - start))
        await self._delay_requests(lambda source, _: source.site == site, wait, is_only_copy=False)

    async def inject_abandoned_writer(self):
        """A writer exits while its commit is delayed, and another one saves the same name."""
        cluster, writers, request_ids = self._cluster, [], []
        path = f"/outputs/ada/result-{self._random.randrange(3)}"

        async def save_output(client, identity):
            writers.append(client)
            with contextlib.suppress(ConflictError, QuotaExceededError):
                await client.save_output(identity, path, 5000)

        async def replace_writer():
            cluster.workload.start_action(save_output, "ada")
            await cluster.controller.sleep(1.0)
            writers[0].crash()
            await cluster.controller.sleep(0.1)
            cluster.workload.start_action(save_output, "ada")
            await self._hold_fault(*writers)

        def is_first_commit(source, request):
            if isinstance(request, CommitUpload) and request.spec.path == path and not request_ids:
                request_ids.append(request.condition.request_id)
            return isinstance(request, CommitUpload) and request.condition.request_id in request_ids

        await self._delay_requests(is_first_commit, replace_writer, is_only_copy=True)

    async def inject_message_errors(self):
        await self._set_attribute([self._cluster.network], "error_rate", self._random.choice([0.03, 0.1, 0.25]), 0.0)

    async def inject_etcd_outage(self):
        self._cluster.etcd.outage_count += 1
        await self._hold_fault("etcd")
        self._cluster.etcd.outage_count -= 1

    async def inject_drive_failure(self):
        await self._set_attribute([self._random.choice(self._cluster.movers)], "is_drive_failed", True, False)

    async def inject_write_errors(self):
        await self._set_attribute(self._draw_servers(), "write_error", "cannot write: EIO", None)

    async def inject_slow_server(self):
        """The disks of the site's agent and first mover are slow too."""
        cluster, servers = self._cluster, self._draw_servers()
        others = [each for each in (*cluster.agents, *cluster.movers[:1]) if each.site == servers[0].site]
        for process in servers + others:
            process.is_disk_slow = True
        await self._set_attribute(servers, "service_rate", servers[0].config.rate / 20, servers[0].config.rate)
        for process in servers + others:
            process.is_disk_slow = False

    async def inject_corruption(self):
        for server in self._draw_servers():
            pieces = server.disk.pieces
            keys = [key for key, piece in pieces.items() if piece and self._random.random() < 0.5]
            for key in keys:
                number, block = self._random.choice(list(pieces[key].items()))
                block = block._replace(corruption=self._random.choice(["flipped", "swapped"]))
                pieces[key] = pieces[key] | {number: block}
                self._cluster.kernel.trace("FAULT corrupts", server.name, key, number)
            self._cluster.copies.record_damage(server, keys)

    async def inject_server_join(self):
        site = self._random.choice(self._cluster.list_servers()).site
        for _ in range(self._random.randint(1, 2)):
            self._cluster.add_server(site)

    def _draw_leaving_servers(self):
        servers = []
        for server in self._draw_servers():
            staying = [
                other for other in self._cluster.list_servers(server.site) if other.name not in self._leaving_names
            ]
            if (
                server in staying
                and sum(other.config.capacity for other in staying if other is not server) >= MIN_SITE_CAPACITY
            ):
                self._leaving_names.add(server.name)
                servers.append(server)
        return servers

    async def inject_server_loss(self):
        for server in self._draw_leaving_servers():
            self._cluster.remove_process(server)
            server.replace_disk(server.create_disk())

    async def inject_disk_failure(self):
        """The disks fail for good while their servers keep answering."""
        for server in self._draw_leaving_servers():
            self._cluster.fail_disk(server, *self._random.choice([("EIO", True), ("ENOSPC", True), ("ENOSPC", False)]))

    async def inject_drain(self):
        """Drain servers, and discard their disks as soon as the broker calls that safe. It excuses no loss."""
        cluster, servers = self._cluster, self._draw_leaving_servers()
        names = tuple(server.name for server in servers)
        # The archive site is never lost for good, so the operator can always finish.
        operator = Client(cluster, "operator", cluster.movers[0].site).start()
        with contextlib.suppress(UsageError):  # The broker has not heard of a new server yet.
            for _ in range(self._random.randint(1, 20)):
                if not await operator.broker.call_until_answered(SERVICE, SetDraining(names, True)):
                    return self._discard_drained_servers(servers)
                await operator.sleep(1.0)
            await operator.broker.call_until_answered(SERVICE, SetDraining(names, False))
        self._leaving_names.difference_update(names)

    def _discard_drained_servers(self, servers):
        cluster = self._cluster
        for server in servers:
            cluster.event_counts["completed drain"] += 1
            has_undetected_loss = any(
                record.site == server.site
                and record.is_reachable
                and not (
                    record.is_draining
                    or (cluster.servers[name].is_responsive and not cluster.servers[name].disk_failure)
                )
                for name, record in cluster.state.servers.items()
            )
            cluster.remove_process(server)
            while server.disk.pieces:
                key, piece = server.disk.pieces.popitem()
                cluster.copies.record_damage(server, [key] if has_undetected_loss else [])
                cluster.durability.check_deletion(server, key, piece)

    async def inject_site_destruction(self):
        """The site returns with empty disks, or never if two storage sites and the tape remain."""
        cluster = self._cluster
        if self._has_destroyed_site:
            return
        self._has_destroyed_site = True
        site = cluster.destroyed_site = self._random.choice(cluster.agents).site
        other_sites = {server.site for server in cluster.list_servers()} - {site}
        is_permanent = len(other_sites) > 1 and site != cluster.movers[0].site and self._random.random() < 0.7
        for client in cluster.workload.clients:
            if client.site == site:
                client.crash()
        for process in cluster.list_processes(site):
            process.crash()
            if process not in cluster.brokers:
                process.replace_disk(process.create_disk())
            if is_permanent:
                cluster.remove_process(process)
        if not is_permanent:
            await self._hold_fault(site)
            cluster.destroyed_site = None
            for process in cluster.list_processes(site):
                cluster.start_process(process)
