#pragma once

#include <mutex>
#include <vector>

#include "delta/page.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// The models that the readers of one open table have been sent. They ask for none until they have read about
// as much as one takes. Thread-safe.
class ReadModels {
 public:
  using Model = std::shared_ptr<const KeyModel>;

  explicit ReadModels(size_t most_models) : most_models_(most_models) {}

  // Names them in the request. The result keeps them until the reply has come.
  std::vector<Model> offer(pb::ReadBlocks& request);
  // The page's model. Throws kCorrupt if it was neither offered nor sent.
  Model take(const Page& page, const std::vector<Model>& offered);

 private:
  size_t most_models_;
  std::mutex mutex_;
  uint64_t read_bytes_ = 0;
  std::vector<Model> latest_;  // newest last
};

}  // namespace prefixsort
