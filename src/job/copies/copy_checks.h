#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "job/job_files.h"
#include "job/world.h"

namespace prefixsort {

// Has listed copies read against their checksums, in one call to each node at a time. A copy that fails is
// set aside by its node. What has passed counts until that node next comes up.
class CopyChecks {
 public:
  // With `by_age`, a node reads only the copies that are overdue, have changed, or have no check on record.
  explicit CopyChecks(const World& world, bool by_age = false) : world_(world), by_age_(by_age) {}

  // Whether the copy has passed. If not, its check is due.
  bool require(NodeId node, const FileKey& file);
  bool require(NodeId node, const pb::FileName& name) { return require(node, to_key(name)); }
  // For a copy that other work, begun at this version of the world, has read in full.
  void note_sound(NodeId node, const pb::FileName& name, uint64_t world_version);
  // Adds the checks that nodes have room for.
  void start(std::vector<NodeCommand>& commands, Counter counter);
  // Whether the owner should ask again: all checks have ended, or some did a while ago.
  bool take_news();

  bool are_due() const { return due_ > 0 || news_ms_.has_value(); }
  bool are_running() const;
  // Whether every check that was ever due has passed, with no change of nodes while it ran.
  bool have_all_passed() const { return due_ == 0 && !has_doubts_; }
  // Once none is due. It frees the tables too.
  void forget() { copies_ = decltype(copies_)(); }

 private:
  struct Copy {
    uint64_t passed_version : 63 = 0;  // of the world, when the reading began; 0 if it has not passed
    bool is_due : 1 = false;           // its check is waiting or running
  };
  struct Queue {
    std::deque<FileKey> waiting;
    bool is_busy = false;
    int64_t rest_until_ms = 0;
  };

  void end_check(NodeId node, const FileKey& file, uint64_t passed_version);

  const World& world_;
  bool by_age_;
  // A merge asks for every copy of its table. One node's fit the processor's cache.
  boost::unordered_flat_map<NodeId, boost::unordered_flat_map<FileKey, Copy>> copies_;
  size_t due_ = 0;
  bool has_doubts_ = false;
  std::map<NodeId, Queue> queues_;
  std::optional<int64_t> news_ms_;  // when the first check ended that the owner has not heard of
};

}  // namespace prefixsort
