"""The alert rules, and the measurement of jobs' rates."""

import json
import subprocess
from types import SimpleNamespace

from costage.agent.monitoring.job_rates import JobRates
from costage.agent.monitoring.problems import list_problems
from costage.agent.monitoring.snapshot import Snapshot
from costage.cli.main import run_command_line
from costage.protocol.api.monitoring_api import WorkerTotals
from tests.programs import require_programs

HEALTHY_SERIES = {
    'costage_broker_up{instance="a"}': "1x40",
    'costage_critical_problems{instance="a"}': "0x40",
    'costage_worker_run_seconds_total{site="east"}': "0+60x40",
}
ALERT_CASES = [
    (None, {'costage_problem{instance="a",severity="info"}': "1x40"}),
    (
        None,
        {'costage_critical_problems{instance="b"}': "2x40", 'costage_problem{instance="b",severity="warning"}': "1x40"},
    ),
    ("CostageDown", {'costage_broker_up{instance="a"}': "1 stale"}),
    ("CostageCriticalProblem", {'costage_critical_problems{instance="a"}': "1x40"}),
    ("CostageProblem", {'costage_problem{instance="a",severity="warning"}': "1x40"}),
    ("CostageWorkersWait", {'costage_worker_wait_seconds_total{site="east"}': "0+30x40"}),
    ("CostageJobsRevoked", {'costage_ended_jobs_total{state="revoked"}': "0+1x40"}),
    ("CostageBrokerFailovers", {"costage_broker_epoch": "0+1x40"}),
    ("CostageQueueStalled", {"costage_longest_queue_time_seconds": "90000x40"}),
]


@require_programs("promtool")
def test_each_alert_fires_only_for_its_fault(tmp_path, capsys):
    assert run_command_line(["admin", "alert-rules"]) == 0
    (tmp_path / "rules.yaml").write_text(capsys.readouterr().out)
    tests = [
        {
            "interval": "1m",
            "input_series": [{"series": name, "values": values} for name, values in (HEALTHY_SERIES | series).items()],
            "promql_expr_test": [
                {
                    "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                    "eval_time": "35m",
                    "exp_samples": [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else [],
                }
            ],
        }
        for alert, series in ALERT_CASES
    ]
    (tmp_path / "tests.yaml").write_text(json.dumps({"rule_files": ["rules.yaml"], "tests": tests}))
    for command in (["check", "rules", "rules.yaml"], ["test", "rules", "tests.yaml"]):
        result = subprocess.run(["promtool", *command], cwd=tmp_path, text=True, capture_output=True)
        assert result.returncode == 0, result.stdout + result.stderr


def test_rate_falls_to_zero_when_reads_stop_and_is_unknown_when_reports_stop():
    rates = JobRates()
    for now in range(31):
        rates.record_progress(now, 7, 0, WorkerTotals(100 * min(now, 20), min(now, 20) / 4, now))
        rates.take_samples(now)
        if now == 20:
            measurement = rates.get_measurements(now)[7]
            assert (measurement.rate, measurement.wait_fraction) == (100, 0.25)
    assert rates.get_measurements(30)[7].rate == 0
    assert rates.get_measurements(31)[7].samples[-1] == (31, 0)
    assert rates.totals == (2000, 5, 30)
    assert not rates.get_measurements(50)


def test_agent_that_does_not_follow_etcd_is_a_problem():
    telemetry = {
        site: SimpleNamespace(is_following=site == "east", host_warnings=[], slow_sites=()) for site in ("east", "west")
    }
    problems = list_problems(Snapshot(None, None, SimpleNamespace(sites=[]), telemetry, {}, {}, {}))
    assert [problem.subject for problem in problems if problem.kind == "agent"] == ["west"]


def test_missing_reports_are_one_problem_only_at_the_start_of_a_term(monkeypatch):
    for name in ("_check_servers", "_check_tape", "_check_sites", "_check_outputs"):
        monkeypatch.setattr(f"costage.agent.monitoring.problems.{name}", lambda *arguments: ())
    sites = [SimpleNamespace(name=name, is_reachable=False) for name in ("east", "west")]
    telemetry = {site.name: SimpleNamespace(is_following=True, host_warnings=[], slow_sites=()) for site in sites}

    def list_subjects(is_new_term):
        overview, status = SimpleNamespace(is_new_term=is_new_term), SimpleNamespace(sites=sites, slow_disks=())
        problems = list_problems(
            Snapshot(None, overview, status, telemetry, {}, {}, {"gateway-east": "refused"}), ["a"]
        )
        return [problem.subject for problem in problems if problem.kind != "etcd"]

    assert list_subjects(is_new_term=True) == ["gateway-east", "active"]
    assert list_subjects(is_new_term=False) == ["east", "west", "gateway-east"]
