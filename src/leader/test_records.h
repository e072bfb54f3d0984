#pragma once

#include <gtest/gtest.h>

#include "leader/records.h"

namespace prefixsort {

class EmptyTerm : public Catalog::Term {
 public:
  uint64_t epoch() const override { return 1; }
  Catalog::Records take_records() override { return {}; }
  bool holds() const override { return true; }
  bool falters() const override { return false; }
  uint64_t write(const Catalog::Records& /*changes*/, Charge /*charge*/) override { return 0; }
};

// Records with no catalogue behind them.
class RecordsTest : public testing::Test {
 protected:
  std::mutex mutex_;
  std::lock_guard<std::mutex> lock_{mutex_};
  Records records_{std::make_unique<EmptyTerm>(), mutex_};
};

}  // namespace prefixsort
