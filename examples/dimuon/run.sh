#!/bin/sh
# From the files in /data/dimuon to dimuon_mass.png in the current directory.
set -eu
example_directory=$(cd "$(dirname "$0")" && pwd)

job=$(costage submit /data/dimuon --workers 4 --rate 20MB/s --time 10m --output histogram.root --wait \
    -- python "$example_directory/analyze.py")
python "$example_directory/plot.py" "/outputs/demo/$job"
costage get "/outputs/demo/$job/dimuon_mass.png" .
