#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "format/text_model.h"
#include "node/store/store.h"

namespace prefixsort {

// Turns the repacked pages of incoming copies back into stored bytes. It may decline or forget a copy at
// any time: its pages then come as stored. Thread-safe.
class Restorer {
 public:
  Restorer(Store& store, size_t most_models) : store_(store), most_models_(most_models) {}

  pb::CopyTerms open(const pb::OpenCopy& request);
  std::optional<std::string> restore(uint64_t upload, std::string_view page);
  void close(uint64_t upload);
  void close_idle();

 private:
  struct Copy {
    pb::Kind kind = pb::KIND_UNKNOWN;
    bool tight = false;
    std::shared_ptr<const TextModel> model;
    SourceRuns known;
  };
  template <typename Value>
  struct Used {
    std::shared_ptr<const Value> value;
    int64_t used_ms = 0;
  };

  // Null if it has not come, or if there is no room for it.
  std::shared_ptr<const TextModel> model_for(const pb::OpenCopy& request, pb::CopyTerms& terms);
  // Opens the files here that have some of a segment's keys, and returns whose they are.
  Ids open_known(const pb::FileName& segment, const Ids& source_set, SourceRuns& files);

  Store& store_;
  size_t most_models_;
  std::mutex mutex_;
  std::map<uint64_t, Used<TextModel>> models_;
  std::map<uint64_t, Used<Copy>> copies_;  // by upload
};

}  // namespace prefixsort
