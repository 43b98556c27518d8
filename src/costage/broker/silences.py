"""Commits for how long each agent and mover has been silent, so that a failover does not restart its timeout."""

import math

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.model.records import Silence

_DURATION_STEP_COUNT = 10


def record_silences(context: BrokerContext, now: float) -> None:
    config, records = context.config, context.state.silences
    report_times = {agent.name: context.agent_report_times.get(agent.site) for agent in config.agents}
    report_times |= {mover.name: context.mover_report_times.get(mover.name) for mover in config.movers}
    step = config.server_lost_timeout / _DURATION_STEP_COUNT
    # A broker that hears nobody is more likely to be at fault itself.
    is_connected = any(context.is_site_reachable(now, site) for site in context.agent_report_times)
    for name, report_time in report_times.items():
        if report_time is not None and now - report_time < SILENCE_TIMEOUT:
            if name in records:
                context.remove_record(Silence, name)
        elif is_connected and now - context.started_at >= SILENCE_TIMEOUT:
            step_count = math.floor((now - context.get_silence_start(now, name, report_time)) / step)
            duration = step * min(step_count, _DURATION_STEP_COUNT - 1)
            if duration > (records[name].duration if name in records else 0):
                context.apply(Silence(name, duration))
