"""Run a coffea processor on Dask workers that costage starts, and write pt.root."""

import awkward as ak
import distributed
import hist
import uproot
from coffea import nanoevents, processor

import costage
from costage.dask import CostageCluster

DATASET = "/data/dimuon/events"


class MuonProcessor(processor.ProcessorABC):
    def process(self, events):
        return {"pt": hist.Hist.new.Regular(100, 0, 100).Double().fill(ak.flatten(events.Muon_pt))}

    def postprocess(self, accumulator):
        return accumulator


urls = [f"costage://{entry.path}" for entry in costage.Client().list_directory(DATASET)]
with (
    CostageCluster(DATASET, rate="20MB/s", time="30m", label="muons") as cluster,
    distributed.Client(cluster) as client,
):
    cluster.adapt(minimum=0, maximum=2)
    runner = processor.Runner(processor.DaskExecutor(client=client, status=False), schema=nanoevents.BaseSchema)
    result = runner({"muons": urls}, MuonProcessor(), treename="Events")
with uproot.recreate("pt.root") as file:
    file["pt"] = result["pt"]
