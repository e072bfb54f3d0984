#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "base/workers.h"
#include "node/context.h"

namespace prefixsort {

// A node's part as a middle (exchange/owner/groups.h). It gathers its holders' calls, sorts their requests by
// origin, and sorts the replies back by holder, without opening either. It fetches only what a holder has
// asked and paid for, and keeps nothing. Thread-safe.
class Middle {
 public:
  explicit Middle(NodeContext& node) : node_(node) {}

  void take(const std::shared_ptr<Incoming>& call, const pb::Parcels& requests);

 private:
  struct Holder {
    std::shared_ptr<Incoming> call;
    pb::Parcels parcels;  // its requests, each of which gives way to its reply
  };
  using Account = std::pair<uint64_t, uint64_t>;  // the job and the tag of a charge

  std::vector<Holder> gather(Account account);
  void fetch(std::vector<Holder>& holders);

  NodeContext& node_;
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::map<Account, std::vector<Holder>> waiting_;
  Workers rounds_{2 * kJobsAtOnce, kJobNiceness};  // waits for the origins' serving, with a timeout
};

}  // namespace prefixsort
