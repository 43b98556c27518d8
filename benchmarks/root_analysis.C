// The analyses of root_analysis.py. `urls` are separated by spaces.
#include <ROOT/RDataFrame.hxx>
#include <ROOT/StringUtils.hxx>
#include <TChain.h>
#include <TFile.h>
#include <TRandom.h>
#include <TStopwatch.h>

constexpr int kBranchCount = 11;

void write_events(const char *urls, int entry_count) {
    for (const auto &url : ROOT::Split(urls, " ")) {
        TFile file(url.c_str(), "RECREATE");
        auto tree = new TTree("Events", "");
        int values[kBranchCount];
        for (int index = 0; index < kBranchCount; index++) tree->Branch(Form("branch_%d", index), values + index);
        for (int entry = 0; entry < entry_count; entry++) {
            for (auto &value : values) value = gRandom->Integer(1 << 20);
            tree->Fill();
        }
        file.Write();
    }
}

void sum_chain(const char *urls, int branch_count) {
    TStopwatch watch;
    TChain chain("Events");
    for (const auto &url : ROOT::Split(urls, " ")) chain.Add(url.c_str());
    int values[kBranchCount];
    chain.SetBranchStatus("*", false);
    for (int index = 0; index < branch_count; index++) {
        chain.SetBranchStatus(Form("branch_%d", index), true);
        chain.SetBranchAddress(Form("branch_%d", index), values + index);
    }
    long sum = 0;
    for (long entry = 0; chain.GetEntry(entry) > 0; entry++)
        for (int index = 0; index < branch_count; index++) sum += values[index];
    printf("sum=%ld time=%f\n", sum, watch.RealTime());
}

void sum_frame(const char *urls, int branch_count) {
    ROOT::EnableImplicitMT(4);
    TStopwatch watch;
    ROOT::RDataFrame frame("Events", ROOT::Split(urls, " "));
    std::vector<ROOT::RDF::RResultPtr<long>> sums;
    auto add = [](long sum, int value) { return sum + value; };
    for (int index = 0; index < branch_count; index++)
        sums.push_back(frame.Aggregate(add, [](long a, long b) { return a + b; }, Form("branch_%d", index), 0L));
    long sum = 0;
    for (auto &each : sums) sum += *each;
    printf("sum=%ld time=%f\n", sum, watch.RealTime());
}
