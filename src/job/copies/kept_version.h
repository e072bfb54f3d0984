#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "job/copies/stored_version.h"
#include "job/scheduling/safety.h"

namespace prefixsort {

class Reconciler;

// How much a version may have copied. Each level includes those before it.
enum class Effort : uint8_t {
  kNone,      // its job is still open, and sees to its files itself
  kReadable,  // rebuild ranges that have no segment
  kSafe,      // make second copies where one more failure would lose keys
  kFull,      // mirror, if the table asks for it
  kWhole,     // mirror if it does not, since a job is updating it in place
};

// How one item of a version is held. The default is as it should be.
struct Grade {
  Safety safety = Safety::kMirrored;
  bool is_apart = true;      // two of its copies are: see catalog/config/copy_sets.h
  bool is_short = false;     // it has two copies, but more are wanted
  bool has_surplus = false;  // on a node that is up
  bool operator==(const Grade&) const = default;
};

// A version, dataset or upload that a reconciler looks after, and how safe it is.
class KeptVersion {
 public:
  struct Health {
    uint64_t unmirrored = 0;
    uint64_t not_apart = 0;
    uint64_t short_of_copies = 0;
    uint64_t at_risk = 0;
    uint64_t unreadable = 0;
  };
  using Flaws = boost::unordered_flat_map<uint32_t, Grade>;  // by item

  KeptVersion(StoredVersion subject, const World& world, JobFiles& files, Reconciler& table);

  const StoredVersion& subject() const { return subject_; }
  uint64_t job() const { return subject_.record.id(); }
  size_t items() const { return subject_.items(); }
  JobFiles& own_files() const { return files_; }
  Reconciler& table() const { return table_; }
  bool needs_file(size_t item) const { return !subject_.is_table() || subject_.range(item).parts() > 0; }

  // From the file index, and not from what the reconciler has noted.
  Assessment assess(size_t item);
  const Health& health();
  bool mirrored() { return health().unmirrored == 0; }
  pb::DiskRefusal refusal();  // empty unless copies of it are due

  // The rest is for the reconciler, which has caught up.
  Grade judge(size_t item, size_t copies);
  Grade grade(uint32_t item) const;
  void set_grade(uint32_t item, Grade grade);
  const Flaws& flaws() const { return flaws_; }
  const std::set<uint32_t>& surplus() const { return surplus_; }
  bool needs_copy(const Grade& grade) const;

  Effort effort = Effort::kNone;
  bool is_named = false;      // by the catalogue. One that only readers or jobs hold does not move
  size_t rank = 0;            // the lowest has the links first
  unsigned copying = 0;       // tasks that it pays for, but for moves
  bool is_untidy = true;      // it may have gained garbage
  bool has_leftovers = true;  // its job may have other files than its items

 private:
  bool is_mirror_due() const;

  StoredVersion subject_;
  const World& world_;
  JobFiles& files_;
  Reconciler& table_;
  std::optional<SafetyJudge> judge_;  // only while some range is spread, since it grows with the cluster
  Flaws flaws_;
  std::set<uint32_t> surplus_;
  Health health_;
};

// Up to so many of the holders that are best kept, each on a machine of its own. The first two are apart if
// any are. Among equals the earlier wins.
std::vector<NodeId> best_holders(const World& world, const std::vector<NodeId>& holders, size_t copies);

}  // namespace prefixsort
