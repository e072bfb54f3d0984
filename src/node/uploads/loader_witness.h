#pragma once

#include <map>
#include <mutex>

#include "protocol/loader_contact.h"
#include "protocol/rpc.h"

namespace prefixsort {

// Tells a new leader which uploading clients are still connected to this node. Thread-safe.
class LoaderWitness {
 public:
  void hear(const pb::ShowLoader& request, const Incoming& call);
  void look();
  pb::LoaderSighting find(uint64_t job);

 private:
  struct Loader {
    LoaderContact contact;
    uint64_t patience_ms = 0;
  };

  std::mutex mutex_;
  std::map<uint64_t, Loader> loaders_;  // by job
};

}  // namespace prefixsort
