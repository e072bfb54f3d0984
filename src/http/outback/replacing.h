#pragma once

#include "base/file.h"
#include "http/routes.h"

namespace prefixsort {

// A posted line replaces the others with its key, time, file and offset. They are removed once the post has
// committed, and only if the posted line is still there at the removal's place in the table's order. So no
// fault, and no other post that replaces the same capture, can leave it without a line.
class Replacer {
 public:
  explicit Replacer(const ApiCall& call) : call_(call) {}

  // Takes each batch of the post's lines, as they are stored.
  void note(std::string_view lines);
  void remove_replaced();

 private:
  void spill();
  // Gives up the turn before it waits. Without a place, the turn must be a transfer's.
  void remove_replaced_by(std::string lines, Gateway::Slot turn, Gateway::Slot place) const;

  const ApiCall& call_;
  std::string held_;
  File spilled_;
  std::vector<uint64_t> offsets_ = {0};  // of its packed batches, and its end
};

}  // namespace prefixsort
