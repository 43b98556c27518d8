#!/bin/sh
# From the files in /data/dimuon to a merged, shared histogram, and to dimuon_mass.png in the current directory.
set -eu
example_directory=$(cd "$(dirname "$0")" && pwd)
outputs=/outputs/$(python -c 'import costage; print(costage.Client().get_identity().user)')
calibration=/data/dimuon/calibration.json
if command -v hadd > /dev/null; then hadd=hadd; else hadd="python merge.py"; fi

# Each task runs in a copy of the directory from which its job is submitted.
cd "$example_directory"
job=$(costage submit /data/dimuon/events --files-per-task 1 --secondary $calibration --workers 4 --rate 20MB/s \
    --time 10m --output histogram.root -- python analyze.py $calibration)
merge=$(costage submit "$outputs/$job" --after "$job" --workers 1 --output all.root -- $hadd all.root {files})

if ! costage wait "$job" "$merge"; then
    costage retry "$job" --exclude /data/dimuon/events/2.root
    costage retry "$merge"
    costage wait "$merge"
fi
costage share "$outputs/$merge" --group /norrvik

cd "$OLDPWD"
python "$example_directory/plot.py" "costage://$outputs/$merge/0/all.root"
