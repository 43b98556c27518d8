"""Slurm's commands as shell scripts, which leave each array in a spool directory for the emulator."""

from pathlib import Path

_SCRIPTS = {
    "sbatch": """
        last=0
        for argument; do
            case $argument in --job-name=*) name=${argument#*=};; --array=*) last=${argument##*-};; esac
        done
        seq -f "$name $$ %.0f RUNNING N/A 0 None" 0 $last > $$.new && mv $$.new $$.rows
        cat > $$.new && mv $$.new $$.script
        echo $$
    """,
    "squeue": "cat *.rows",
    "scancel": 'for id; do touch "$id.cancelled"; done',
    "sinfo": "echo 0/1000000/0/1000000 1000000 infinite",
}


def install_stubs(directory: Path) -> None:
    for name, script in _SCRIPTS.items():
        (directory / name).write_text(f"#!/bin/sh\ncd {directory}\necho {name} >> calls\n{script}\n")
        (directory / name).chmod(0o755)
