#include "job/planning/splits.h"

#include "protocol/names.h"

#include <algorithm>
#include <set>
#include "job/planning/listed_keys.h"
#include "job/planning/sifting.h"

namespace prefixsort {

Splits::Splits(const JobSetting& job)
    : job_(job), kind_(job.record.spec().input_kind()), local_nodes_(to_ids(job.record.local_nodes())) {
  for (const LoadedInput& load : job.loads) {
    if (std::ranges::count(job.input.known_loads(), load.job) > 0) continue;
    for (const pb::Chunk& chunk : load.dataset.chunks()) {
      if (chunk.role() != pb::Chunk::INPUT) continue;
      if (chunk.header() && job.record.spec().skip_cdx_header()) {
        dropped_headers_ += to_totals(chunk.totals());
      } else {
        chunks_.push_back({&load, &chunk});
      }
    }
  }
  std::ranges::sort(chunks_, {}, [](const LoadedChunk& one) { return std::pair(one.load, one.chunk->id()); });
  for (const LoadedChunk& one : chunks_) chunks_bytes_ += one.chunk->totals().bytes();
  count_ = chunks_.size();
  if (shared()) count_ = kSharesPerNode * job.record.nodes();
  if (local()) count_ = local_nodes_.size();
}

bool Splits::has_stages() const {
  constexpr uint64_t kLeastMegabytes = 64;
  if (has_stages_) return *has_stages_;
  uint64_t megabytes = chunks_bytes_ >> 20;
  for (const pb::FileListing& files : job_.input.listings())
    megabytes = std::max(megabytes, files.megabytes());
  const bool is_long = megabytes >= kLeastMegabytes * (local() ? 1 : job_.record.nodes());
  if (!job_.input.listings().empty()) has_stages_ = is_long;
  return is_long;
}

std::vector<NodeId> Splits::holders(uint64_t split) const {
  if (shared()) return {};
  if (local()) return {static_cast<NodeId>(local_nodes_[split / local_shares()])};
  return chunks_[split].load->files->holders(pb::KIND_CHUNK, chunks_[split].chunk->id());
}

const pb::FileListing* Splits::listing(uint64_t split) const {
  const auto& listings = job_.input.listings();
  if (!local()) return listings.empty() ? nullptr : &listings[0];
  const NodeId node = holders(split).front();
  const auto found = std::ranges::lower_bound(listings, node, {}, &pb::FileListing::node);
  return found != listings.end() && found->node() == node ? &*found : nullptr;
}

double Splits::size(uint64_t split) const {
  const pb::FileListing* files = local() ? listing(split) : nullptr;
  return static_cast<double>(1 + (files != nullptr ? files->megabytes() : weight(split)));
}

std::optional<NodeId> Splits::wanted_reader(uint64_t split) const {
  if (chunks_.empty()) return std::nullopt;
  const pb::Chunk& chunk = *chunks_[split].chunk;
  const bool is_blank = chunk.totals().bytes() < 2 * chunk.totals().keys();
  return is_blank ? std::optional(first_holder_of(chunk.id())) : std::nullopt;
}

uint64_t Splits::blank_names_bytes(NodeId node, const Ids& splits) const {
  // In the command, and in the source's metadata twice.
  constexpr uint64_t kStrayChunkBytes = 12;
  constexpr uint64_t kLoadBytes = 30;
  uint64_t strays = 0;
  std::set<uint64_t> loads;
  for (const uint64_t split : splits) {
    const std::optional<NodeId> wanted = wanted_reader(split);
    strays += wanted && *wanted != node ? 1 : 0;
    if (wanted) loads.insert(chunks_[split].load->job);
  }
  return (kStrayChunkBytes * strays) + (kLoadBytes * loads.size());
}

pb::SortSplits Splits::sort_command(uint64_t source, const Ids& splits, size_t stage_splits) const {
  pb::SortSplits command;
  command.set_source(source);
  *command.mutable_splits() = to_id_set(splits);
  command.set_stage_splits(static_cast<uint32_t>(stage_splits));
  command.set_input_kind(kind_);
  command.set_has_removals(job_.has_removals());
  command.set_obeys_marks(job_.obeys_marks() ? job_.record.marks().last() : 0);
  command.set_clears_marks(job_.obeys_marks() ? 0 : job_.record.marks().last());
  command.set_listed_bytes(job_.record.listed_bytes());
  // An append that makes its table is sorted as later ones are, so that it too may go beside a long sort.
  command.set_later_night(job_.may_use_base() || job_.record.is_append());
  if (shared() || local()) {
    command.set_split_count(static_cast<uint32_t>(local() ? local_shares() : count_));
    for (const std::string& pattern : inputs_of(job_.record.spec())) command.add_patterns(pattern);
    *command.mutable_listing() = *listing(splits.front());
    command.set_secret(job_.input.secret());
    // If a takedown does take a key of the base, the hashes outnumber the table, and so are not used.
    if (!job_.extends_base() || most_removed_bytes(job_)) command.set_keep_for(keeps_hashes_for(job_.record));
    if (job_.extends_base()) command.set_extends_job(job_.record.base_job());
    command.set_skip_cdx_header(job_.record.spec().skip_cdx_header());
    return command;
  }
  if (origins_apply_lists(chunks_bytes_ / job_.record.nodes(), command.listed_bytes()))
    command.clear_listed_bytes();
  std::map<uint64_t, Ids> chunks;
  Totals expected;
  for (size_t taken = 0; const uint64_t split : splits) {
    chunks[chunks_[split].load->job].push_back(chunks_[split].chunk->id());
    expected += to_totals(chunks_[split].chunk->totals());
    if (stage_splits > 0 && ++taken % stage_splits == 0) command.add_stage_digests(expected.digest);
  }
  command.set_chunks_job(job_.record.chunks_job());
  command.mutable_chunks();
  for (const auto& [load, ids] : chunks)
    (load == command.chunks_job() ? *command.mutable_chunks() : (*command.mutable_more_chunks())[load]) =
        to_id_set(ids);
  // The node could not tell in which order the loads' splits are numbered.
  if (chunks.size() > 1) command.clear_stage_splits();
  command.set_expected_bytes(expected.bytes);
  command.set_expected_digest(expected.digest);
  return command;
}

std::string Splits::describe(const Ids& splits) const {
  const std::string& input = job_.record.spec().input();
  if (shared()) return fmt::format("no node is up to read {}", input);
  constexpr size_t kNamesShown = 5;
  std::vector<std::string> names;
  std::set<std::string> exclusions;
  for (const uint64_t split : splits) {
    for (const NodeId node : holders(split)) {
      std::string name = job_.world.nodes.at(node).name;
      exclusions.insert("^" + name);
      if (const pb::FileListing* files = listing(split)) name += " (" + files->names() + ")";
      if (std::ranges::count(names, name) == 0) names.push_back(name);
    }
    if (names.size() >= kNamesShown) break;
  }
  if (names.empty()) return "both copies of some loaded input are gone; load it again";
  return fmt::format(
      "the only copy of {} is on {}, which cannot be reached; bring it back{}",
      local() ? "the files that match " + input : "some loaded input", fmt::join(names, ", "),
      local() ? fmt::format(", or do without its files with --nodes {}", fmt::join(exclusions, ",")) : "");
}

}  // namespace prefixsort
