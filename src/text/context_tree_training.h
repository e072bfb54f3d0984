#pragma once

#include <span>
#include <string>
#include <vector>

#include "text/context_tree.h"

namespace prefixsort::text {

// Symbols, and the features that each came under.
struct Observations {
  void add(Features known, uint32_t symbol) {
    features.push_back(known);
    symbols.push_back(symbol);
  }

  std::vector<Features> features;
  std::vector<uint32_t> symbols;
};

// Appends the stored form of the tree that should code text like these observations shortest. Each byte
// of it must save `price_bits` on them.
void train_context_tree(const Observations& observations, float price_bits, std::string& out);

}  // namespace prefixsort::text
