#pragma once

#include <set>

#include "job/job_files.h"

namespace prefixsort {

// Counts the keys of a job's --remove lists that matched, from what each source and range found. A key may be
// found in several of those. For a short list their hashes tell, and for a long one only bounds may be known.
class MatchCount {
 public:
  // Sources may be lost before the commit, once no range needs them, so `report` keeps what they found.
  static void note_sources(const JobFiles& files, const Ids& sources, pb::Report& report);

  // `chunks` are the job's own, and `noted` is that report.
  MatchCount(const pb::Dataset& chunks, const JobFiles& files, const pb::Report& noted, const Ids& winners);

  // What an earlier job found in files that this one has not read. Release 0.4.0 did not note that.
  void add_reused(const pb::InputFiles& files);
  // Throws kBadInput if the lists seem to have the wrong line ends.
  void check() const;
  void describe(pb::Report& report) const;
  pb::Matches sum() const;
  // What takedowns and marks have left out.
  const pb::Matches& unlisted() const { return signs_; }

 private:
  MatchCount() = default;
  void add(const pb::Matches& matches);

  uint64_t listed_ = 0;
  std::set<uint32_t> hashes_;
  uint64_t most_unhashed_ = 0;
  uint64_t least_ = 0;
  bool has_mark_ = false;
  bool misses_by_mark_ = false;  // a key stays that is listed behind a byte order mark
  std::string inner_cr_;
  pb::Matches signs_;  // all but the listed keys themselves
};

}  // namespace prefixsort
