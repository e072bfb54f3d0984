#include "job/matches.h"

#include "base/error.h"
#include "base/log.h"
#include "input/decoding/foreign_formats.h"

namespace prefixsort {

void MatchCount::note_sources(const JobFiles& files, const Ids& sources, pb::Report& report) {
  MatchCount count;
  for (const uint64_t source : sources) {
    const pb::Matches& matches = files.sources.at(source).matches();
    count.add(matches);
    if (!matches.repeats()) count.least_ = std::max(count.least_, matches.keys());
  }
  pb::Matches& all = *report.mutable_source_matches() = count.signs_;
  all.mutable_hashes()->Assign(count.hashes_.begin(), count.hashes_.end());
  all.set_keys(count.hashes_.size() + count.most_unhashed_);
  report.set_least_source_matches(count.least_);
}

MatchCount::MatchCount(const pb::Dataset& chunks, const JobFiles& files, const pb::Report& noted,
                       const Ids& winners) {
  for (const pb::Chunk& chunk : chunks.chunks()) {
    listed_ += chunk.role() == pb::Chunk::REMOVED_KEYS ? chunk.totals().keys() : 0;
    if (inner_cr_.empty()) inner_cr_ = chunk.inner_cr();
    has_mark_ |= chunk.has_mark();
  }
  // No two ranges share a key.
  for (const uint64_t attempt : winners) {
    const pb::Matches& matches = files.attempts.at(attempt).metadata().change().matches();
    add(matches);
    least_ += matches.repeats() ? 0 : matches.keys();
  }
  add(noted.source_matches());
  least_ = std::max(least_, noted.least_source_matches());
  if (!noted.has_source_matches()) most_unhashed_ += listed_;  // release 0.6.0 made the plan
}

void MatchCount::add(const pb::Matches& matches) {
  hashes_.insert(matches.hashes().begin(), matches.hashes().end());
  most_unhashed_ += matches.keys() - matches.hashes_size();
  signs_.set_taken_down(signs_.taken_down() + matches.taken_down());
  signs_.set_marked(signs_.marked() + matches.marked());
  if (matches.has_revived()) signs_.mutable_revived();  // which may be long, so only that there is one
  if (matches.revives_too_many()) signs_.set_revives_too_many(true);
  if (matches.with_cr()) signs_.set_with_cr(true);
  if (matches.with_mark()) signs_.set_with_mark(true);
  if (has_mark_ && matches.near_miss().starts_with(kByteOrderMark))
    misses_by_mark_ = true;
  else if (matches.has_near_miss())
    signs_.set_near_miss(matches.near_miss());
}

void MatchCount::add_reused(const pb::InputFiles& files) {
  if (files.removals_digest().empty()) return;
  add(files.matches());
  if (!files.has_matches()) most_unhashed_ += listed_;
}

// If a listed key with a CR is in the table, the CRs are taken to be meant. Of a line with a CR inside, only
// the first key can be a near miss, so such a line is proof enough.
void MatchCount::check() const {
  if (misses_by_mark_ && !signs_.with_mark())
    fail(Fault::kBadInput,
         "a line of the --remove list starts with a byte order mark, as when lists are joined, but no such "
         "key does, so it would stay. Save each list without the mark");
  if (signs_.with_cr() || (inner_cr_.empty() && !signs_.has_near_miss())) return;
  // The read-only token may see a job's error, so that must not quote a key, which may be taken down.
  log("listed_with_cr", "{:?}", inner_cr_.empty() ? signs_.near_miss() : inner_cr_);
  fail(Fault::kBadInput,
       "the --remove list has CRLF or CR line ends, but the keys do not, so they would stay; the leader's "
       "log quotes one. Convert the list to LF line ends, as dos2unix or mac2unix does");
}

pb::Matches MatchCount::sum() const {
  pb::Matches sum;
  sum.set_with_cr(signs_.with_cr());
  sum.set_with_mark(signs_.with_mark());
  sum.mutable_hashes()->Assign(hashes_.begin(), hashes_.end());
  sum.set_keys(hashes_.size() + std::min(most_unhashed_, listed_));
  return sum;
}

void MatchCount::describe(pb::Report& report) const {
  const uint64_t most = std::min(listed_, hashes_.size() + most_unhashed_);
  report.set_listed_keys(listed_);
  report.set_unmatched_keys(listed_ - most);
  report.set_more_unmatched(std::max<uint64_t>(least_, hashes_.size()) < most);
}

}  // namespace prefixsort
