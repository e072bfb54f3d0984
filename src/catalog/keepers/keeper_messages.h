#pragma once

#include "catalog/keeper.pb.h"
#include "catalog/stamp.h"

namespace prefixsort {

inline Stamp to_stamp(const auto& message) { return {message.epoch(), message.sequence()}; }

inline void set_stamp(auto* message, Stamp stamp) {
  message->set_epoch(stamp.epoch);
  message->set_sequence(stamp.sequence);
}

inline void add_progress(auto* message, uint32_t keeper, Stamp stamp) {
  keeper::Progress* progress = message->add_progress();
  progress->set_keeper(keeper);
  set_stamp(progress, stamp);
}

inline void add_change(keeper::Entry* entry, std::string key, std::string value) {
  keeper::Change* change = entry->add_changes();
  change->set_key(std::move(key));
  change->set_value(std::move(value));
}

}  // namespace prefixsort
