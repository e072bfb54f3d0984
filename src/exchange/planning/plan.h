#pragma once

#include <memory>
#include <optional>
#include <string>

#include "exchange/planning/key_list.h"
#include "format/codec.h"
#include "format/key_model.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// The keys of a range: from `from` up to, but without, `to`.
struct Bounds {
  std::string from;
  std::optional<std::string> to;

  static Bounds of_range(const KeyList& splitters, size_t range);
  static Bounds of_message(const pb::Bounds& message);
  pb::Bounds to_message() const;
};

// How the pieces of keys are packed for the wire.
struct Packing {
  Codec codec = Codec::kSmall;
  std::shared_ptr<const KeyModel> model = KeyModel::none();
  bool fast_network = false;  // CPU is dearer than bytes
  bool whole_keys = false;    // a slice goes whole, in one round, if it can pay for that
  bool long_heads = false;    // a CDX line's first head takes in its timestamp, if its slice can pay for that

  bool has_tail_code() const;
  // Whether slices that can pay for it travel as the blocks of a packed run.
  bool sends_blocks() const { return whole_keys || (long_heads && has_tail_code()); }
};

// What origins and owners must agree on.
struct Plan {
  explicit Plan(const pb::SharedPlan& message);

  KeyList splitters;
  Packing packing;
  std::string secret;  // for fingerprints
  uint64_t id = 0;     // of the splitters and the model
};

}  // namespace prefixsort
