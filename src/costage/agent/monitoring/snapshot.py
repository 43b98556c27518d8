"""What one request for the metrics or the status page collects."""

from typing import NamedTuple

from costage.protocol.monitoring_api import Overview, SiteTelemetry


class Snapshot(NamedTuple):
    overview: Overview | None
    """None while no broker answers."""
    telemetry: dict[str, SiteTelemetry | None]
    """By site; None if its agent does not answer."""

    def list_telemetry(self) -> list[tuple[str, SiteTelemetry]]:
        return [(site, telemetry) for site, telemetry in self.telemetry.items() if telemetry]
