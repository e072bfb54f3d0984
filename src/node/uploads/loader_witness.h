#pragma once

#include <map>
#include <mutex>

#include "protocol/loader_contact.h"
#include "protocol/rpc.h"

namespace prefixsort {

// Tells a new leader which uploading clients are still connected to this node. Thread-safe.
class LoaderWitness {
 public:
  void hear(const pb::ShowLoader& request, const Incoming& call);  // on the network's thread
  void look();
  pb::LoaderSighting find(uint64_t job);

 private:
  struct Loader {
    LoaderContact contact;
    uint64_t kept_ms = 0;  // how long it may be silent before it is forgotten
    int64_t last_open_ms = 0;
  };

  std::mutex mutex_;
  std::map<uint64_t, Loader> loaders_;  // by job
};

}  // namespace prefixsort
