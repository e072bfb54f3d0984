#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/messages.pb.h"

// A table remembers what merges have removed, so that no submit brings it back unasked. Each such key or
// prefix has a *mark*. That is a keyed hash, so the text itself can leave the disks and the backups.
//
// The marks of a version are a log of steps, in which each hash and prefix has the next number:
//
//   merge --remove a --remove-prefix p     removed: hash(a) = 0    prefixes: hash(p) = 1
//   merge of the keys a and px             cleared: 0              spared: hash(px) = 2
//
// So `a` and `px` have no mark now, and `py` has one. journal/remembered-removals.md has the reasons.
namespace prefixsort {

// With a billion keys a night and a million marks, a false match takes 10^11 years.
constexpr size_t kMarkBytes = 12;
std::string new_mark_secret();
void append_mark(std::string_view secret, std::string_view key, std::string& marks);
// length:4 | its FNV-1a:4 | its keyed hash. One pass over a key gives the FNV of each of its prefixes.
std::string prefix_mark(std::string_view secret, std::string_view prefix);

// Of one table's steps. Any node may have to hold them all.
uint64_t most_mark_bytes(uint64_t node_memory_bytes);

// All steps up to and with those of that record, oldest first. `ask` makes a call to the leader.
using MarkSteps = std::vector<pb::MarkStep>;
MarkSteps fetch_mark_steps(uint64_t last, const std::function<pb::MarkRecord(const pb::Request&)>& ask);

// The marks that are in force after some steps.
class Marks {
 public:
  explicit Marks(MarkSteps steps);

  bool covers(std::string_view key) const;
  uint64_t memory_bytes() const { return memory_bytes_; }

  // Makes the step that clears the marks of some keys.
  class Clearing {
   public:
    explicit Clearing(const Marks& marks) : marks_(marks) {}
    void add(std::string_view key);
    // Of what it holds. The step takes no more.
    uint64_t spared_bytes() const { return spared_.size(); }
    pb::MarkStep step() const;

   private:
    const Marks& marks_;
    std::vector<bool> cleared_ = std::vector<bool>(marks_.numbers_);
    std::string spared_;
  };

 private:
  struct Hash {
    uint64_t high = 0;
    uint32_t low = 0;
    uint32_t number = 0;
    auto operator<=>(const Hash&) const = default;
  };
  // Each merge uses the secret of the one before, so there is one unless a backup was restored meanwhile.
  using Hashes = std::map<std::string, std::vector<Hash>>;

  static Hash to_hash(const char* mark, uint32_t number);
  void add(std::string_view marks, const std::string& secret, Hashes& hashes);
  void add_prefix(std::string_view mark);
  static void visit_numbers(const Hashes& hashes, std::string_view key, const auto& visit);
  bool has_prefix_of(std::string_view key) const;

  uint32_t numbers_ = 0;
  std::string secret_;  // of the last step
  Hashes removed_;
  Hashes spared_;
  Hashes prefixes_;
  std::vector<uint32_t> prefix_lengths_;  // ascending
  std::vector<bool> prefix_filter_;       // a bit for the end of each one's FNV
  uint64_t memory_bytes_ = 0;
};

}  // namespace prefixsort
