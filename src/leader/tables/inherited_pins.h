#pragma once

#include <map>
#include <set>

#include "leader/records.h"
#include "leader/tables/pins.h"

namespace prefixsort {

// Pins live in the leader's memory, so a new leader pins all that is stored, and gives readers time to come.
// This notes in the catalogue how many *steps* of that time have passed with no reader, or frequent elections
// would keep a dropped version for ever. The record unread/N has the jobs with N steps.
class InheritedPins {
 public:
  InheritedPins(Records& records, Pins& pins);

  // Returns whether `save` is due.
  bool note_reader(uint64_t job) { return earlier_steps_.erase(job) > 0; }
  bool is_save_due() const { return !earlier_steps_.empty() && own_steps() != saved_steps_; }
  // `needed` has the jobs that stay without a pin.
  void save(const std::set<uint64_t>& needed);

 private:
  // Every leader waits for at least one more.
  static constexpr int64_t kMostSteps = 2;
  static int64_t step_ms() { return Pins::lapse_ms() / (kMostSteps + 1); }
  int64_t own_steps() const { return pins_.served_ms() / step_ms(); }
  Ids stored(int64_t steps) const;

  Records& records_;
  Pins& pins_;
  std::map<uint64_t, int64_t> earlier_steps_;  // of the jobs that have had no reader in this term
  int64_t saved_steps_ = 0;
};

}  // namespace prefixsort
