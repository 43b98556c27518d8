#include <fstream>

void histogram(const char *list_path) {
    TChain events("Events");
    std::ifstream list(list_path);
    for (std::string path; std::getline(list, path);) events.AddFile(path.c_str());

    TFile output("pt.root", "RECREATE");
    TH1D pt("pt", "Muon transverse momentum;GeV", 100, 0, 100);
    if (events.Project("pt", "Muon_pt") < 0) gSystem->Exit(1);
    pt.Write();
}
