"""Job scripts as physicists write them. Each gets its input files as arguments, and counts the events above a cut.

An event is a line with a number. A script leaves its count in `result*.txt`, in its working directory or in `out/`.
"""

from typing import NamedTuple

CUT = 500
COUNT = f"awk '$1 > {CUT}' | wc -l"
RESULT = "result_$COSTAGE_TASK_INDEX.txt"
ANALYSIS = f'cat "$@" | {COUNT} > {RESULT}'
C_PROGRAM = f"""#include <stdio.h>
int main(void) {{ int value, count = 0; while (scanf("%d", &value) == 1) count += value > {CUT}; printf("%d", count); }}
"""
TIMER_PROGRAM = f"""
import ctypes, signal, sys
libc = ctypes.CDLL(None, use_errno=True)  # Unlike os.open, it does not retry after EINTR.
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
for _ in range(5000):
    assert libc.close(libc.open(b"timer.log", 0o2101, 0o644)) == 0, ctypes.get_errno()
signal.setitimer(signal.ITIMER_REAL, 0)
print(sum(int(line) > {CUT} for line in sys.stdin))
"""
POOL_PROGRAM = """
import multiprocessing, sys
from package.selection import count_events
with multiprocessing.Manager() as manager, multiprocessing.Pool(2) as pool:
    print(sum(pool.map(count_events, sys.argv[1:])))
"""


class Script(NamedTuple):
    text: str
    files: dict[str, str] = {}  # noqa: RUF012
    """The other files of the submit directory."""
    output_option: str = "output"
    has_leftover: bool = False


SCRIPTS = {
    "monitoring loop": Script(f"while :; do date >> memory.log; sleep 1; done &\n{ANALYSIS}", has_leftover=True),
    "watchdog": Script(f"(sleep 3600; kill $$) &\n{ANALYSIS}", has_leftover=True),
    "followed log": Script(f"touch job.log; tail -f job.log &\n{ANALYSIS}", has_leftover=True),
    "stopped monitor": Script(f"while :; do date; sleep 0.1; done > top.log &\ntrap 'kill $!' EXIT; {ANALYSIS}"),
    "parallel parts": Script(
        f'for f; do (cat "$f" | {COUNT} > part_$(basename "$f")) & done; wait\n'
        f"cat part_* | awk '{{s += $1}} END {{print s}}' > {RESULT}; rm part_*"
    ),
    "result after the exit": Script(f'events=$(cat "$@"); (sleep 1; echo "$events" | {COUNT} > {RESULT}) &'),
    "glob in TMPDIR": Script(f'cp "$@" $TMPDIR; sleep 0.5; cat $TMPDIR/* | {COUNT} > {RESULT}'),
    "fixed names in TMPDIR": Script(
        f'mkdir $TMPDIR/work; cd $TMPDIR/work; cat "$@" > in; sleep 0.5; cat in | {COUNT} > n; mv n $OLDPWD/{RESULT}'
    ),
    "scratch file": Script(f'cat "$@" > input.dat; sleep 0.5; cat input.dat | {COUNT} > {RESULT}; rm input.dat'),
    "fixed result name": Script(f'cat "$@" | {COUNT} > result.txt'),
    "appended result": Script(f'for f; do cat "$f" | {COUNT} >> result.txt; done'),
    "result of a trial": Script(f'cat "$@" | {COUNT} > result.txt', {"result.txt": "1000000\n"}),
    "cleanup first": Script(f"rm -f result*.txt *.log; {ANALYSIS}", {"result_9.txt": "1000000\n", "old.log": "a"}),
    "logs": Script(f"exec > >(tee job.log) 2>&1; env > env.log; echo $$ > job.pid; {ANALYSIS}; echo done > status"),
    "output directory": Script(f'mkdir out; cd out; cat "$@" | {COUNT} > result.txt'),
    "atomic rename": Script(f'cat "$@" | {COUNT} > .partial; mv .partial {RESULT}'),
    "setup script": Script(
        f'cd "$(dirname "$0")"; source setup.sh; cat "$@" | select_events > {RESULT}',
        {"setup.sh": "export PATH=$PWD/bin:$PATH; chmod +x bin/*", "bin/select_events": f"#!/bin/sh\n{COUNT}"},
    ),
    "edited configuration": Script(
        f'sed -i "s|INPUT|$*|" job.cfg; cat $(cat job.cfg) | {COUNT} > {RESULT}', {"job.cfg": "INPUT"}
    ),
    "calibration next door": Script(
        f"""cat "$@" | awk -v cut=$(cat ../cut) '$1 > cut' | wc -l > {RESULT}""", {"../cut": str(CUT)}
    ),
    "build": Script(
        f'make -s; cat "$@" | ./count > {RESULT}', {"count.c": C_PROGRAM, "Makefile": "count: count.c\n\tgcc -o $@ $<"}
    ),
    "unpacked sandbox": Script(
        f'tar czf box.tgz code; rm -r code; tar xf box.tgz; cat "$@" | sh code/count.sh > {RESULT}',
        {"code/count.sh": COUNT},
    ),
    "Python package and pool": Script(
        f'$PYTHON main.py "$@" > {RESULT}',
        {
            "main.py": POOL_PROGRAM,
            "package/selection.py": f"def count_events(path): return sum(int(line) > {CUT} for line in open(path))",
        },
    ),
    "SQLite": Script(
        f'cat "$@" | $PYTHON fill.py > {RESULT}',
        {
            "fill.py": "import sqlite3, sys\nwith sqlite3.connect('events.db') as db:\n"
            "    db.execute('create table if not exists e (v int)')\n"
            "    db.executemany('insert into e values (?)', ([int(line)] for line in sys.stdin))\n"
            f"print(*db.execute('select count(*) from e where v > {CUT}').fetchone())"
        },
    ),
    "timer signal": Script(
        f'test "$(grep Seccomp_filters /proc/self/status)" = "$FILTERS"; cat "$@" | $PYTHON timer.py > {RESULT}',
        {"timer.py": TIMER_PROGRAM},
    ),
    "container": Script(
        'mkdir $TMPDIR/srv; unshare -Urm sh -ec \'mount --bind . $0; cd $0; sh payload.sh "$@"\' $TMPDIR/srv "$@"',
        {"payload.sh": ANALYSIS},
    ),
    "no result without events": Script(
        f'for f; do count=$(cat "$f" | {COUNT}); [ $count = 0 ] || echo $count >> {RESULT}; done',
        output_option="optional_output",
    ),
    "skip if done": Script(f"[ -e done ] && exit 0; {ANALYSIS}; touch done"),
}
