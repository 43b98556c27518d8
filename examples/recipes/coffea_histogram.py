"""One task: run a coffea processor on its files, and write pt.root."""

import os
from pathlib import Path

import awkward as ak
import hist
import uproot
from coffea import nanoevents, processor


class MuonProcessor(processor.ProcessorABC):
    def process(self, events):
        return {"pt": hist.Hist.new.Regular(100, 0, 100).Double().fill(ak.flatten(events.Muon_pt))}

    def postprocess(self, accumulator):
        return accumulator


urls = [f"costage://{path}" for path in Path(os.environ["COSTAGE_FILE_LIST"]).read_text().splitlines()]
runner = processor.Runner(processor.IterativeExecutor(status=False), schema=nanoevents.BaseSchema)
result = runner({"muons": urls}, MuonProcessor(), treename="Events")
with uproot.recreate("pt.root") as file:
    file["pt"] = result["pt"]
