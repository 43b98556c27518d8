"""The checks of a history. They import nothing from costage."""

from tests.history.checks import availability, durability, integrity, jobs, operation, rates, recalls

CHECKS = {
    "integrity": (integrity.check_archive_reads, integrity.check_corrupt_file),
    "durability": (
        durability.check_observations,
        durability.check_appends,
        durability.check_exclusive_creation,
        durability.check_incomplete_outputs,
        durability.check_acknowledged_copies,
        durability.check_isolated_sites,
        durability.check_final_disks,
    ),
    "reservations": (
        rates.check_starvation,
        rates.check_shortfalls,
        jobs.check_submissions,
        jobs.check_statuses,
        jobs.check_start_deadlines,
        jobs.check_outcomes,
        jobs.check_results,
        jobs.check_slots,
    ),
    "one recall": (recalls.check_repeated_passes,),
    "availability": (availability.check_read_errors, availability.check_read_delays),
    "operation": (operation.check_errors, operation.check_termination, operation.check_services),
}


def find_violations(history):
    """Return (promise, violation) pairs."""
    return [(promise, violation) for promise in CHECKS for check in CHECKS[promise] for violation in check(history)]
