#include "leader/planning/file_list_builder.h"

#include <algorithm>

namespace prefixsort {

// A job that cannot afford the list may afford its sum.
bool FileListBuilder::pay_for_list(uint64_t sources) {
  constexpr uint64_t kFileBytes = 40;
  constexpr uint64_t kCallBytes = 300;  // with the digests of two cut files and a sum
  uint64_t fetched = 0;
  sums_ = false;
  for (const pb::FileListing& listing : input_.listings()) {
    sums_ = sums_ || listing.sums();
    if (!listing.sums()) fetched += listing.files() - listing.known_files();
  }
  uint64_t stored = fetched + input_.own_files().files_size();
  if (job_.extends_base()) stored += job_.base_files().value_or(pb::InputFiles()).files_size();
  if (!job_.context.memory.fits_now(MemoryBudget::file_list_bytes(stored))) return false;
  const uint64_t fetch_bytes = (fetched * kFileBytes) + (sources * kCallBytes);
  const uint64_t entry_bytes = kFileBytes * (job_.keepers + 2);
  sums_ = sums_ || stored > most_listed_files(record_.nodes(), job_.memory_bytes) ||
          !job_.budget.pay(fetch_bytes + (stored * entry_bytes));
  return !sums_ || job_.budget.pay(fetch_bytes + entry_bytes);
}

void FileListBuilder::collect(const Ids& sources) {
  if (input_.secret().empty() || !pay_for_list(sources.size())) return;
  digests_.emplace();
  collected_ = {};
  for (const uint64_t source : reads_files() ? sources : Ids()) {
    const auto found = job_.files.sources.find(source);
    // A paused node would hold the commit up for as long as a handshake may take.
    if (found == job_.files.sources.end() || !job_.world.up(origin_of(source))) digests_.reset();
    if (!digests_) break;
    collected_ += to_totals(found->second.input().totals());
    pb::Request request;
    request.set_get_digests(source);
    const uint64_t offset = record_.spec().input_kind() == pb::INPUT_LOCAL ? offset_of(origin_of(source)) : 0;
    ++open_calls_;
    const auto take = [=, this](const Reply& reply) {
      --open_calls_;
      if (reply.error) digests_.reset();
      if (digests_) digests_->add(parse<pb::FileDigests>(reply.body), offset);
    };
    job_.context.calls.call_in_bundle(origin_of(source), request, job_.charge(),
                                      job_.until_verdict.bind(take));
  }
}

std::optional<pb::InputFiles> FileListBuilder::finish(const pb::InputSummary& read) const {
  const pb::Report& report = job_.report;
  // D counts the repeats that -u drops, so the table cannot stand for files that had any.
  if (!digests_ || report.kept().keys() != report.input().totals().keys()) return std::nullopt;
  if (reads_files() && collected_ != to_totals(read.totals())) return std::nullopt;
  pb::InputFiles list;
  if (job_.extends_base()) {
    std::optional<pb::InputFiles> base = job_.base_files();
    if (!base || base->secret() != input_.secret()) return std::nullopt;
    // A merge could not tell which of its listed keys those files have, and later nights would take its
    // count.
    if (hides_matches(*base, record_.spec())) return std::nullopt;
    list = std::move(*base);
  }
  Ids takedowns;
  std::ranges::set_union(to_ids(list.takedowns()), to_ids(record_.takedowns()),
                         std::back_inserter(takedowns));
  *list.mutable_takedowns() = to_id_set(takedowns);
  // A merge's report counts its base's keys, but not the lines that the base had dropped.
  *list.mutable_input() =
      record_.spec().merge() ? with_dropped_lines(report.input(), list.input()) : report.input();
  list.set_secret(input_.secret());
  list.set_rules(input_.own_files().rules());  // an earlier release may have begun the job
  list.set_skip_cdx_header(record_.spec().skip_cdx_header());
  list.set_removals_digest(record_.spec().removals_digest());
  list.set_generation(list.generation() + 1);
  for (const FileEntry& file : input_.own_files().files()) {
    if (!is_void(file)) *list.add_files() = file;
  }
  digests_->append_to(list);
  if (sums_ || has_sum(list)) {
    const FileEntry sum = sum_of(list);
    list.clear_files();
    if (is_sum(sum)) *list.add_files() = sum;
  }
  return list;
}

std::string FileListBuilder::why_unused() const {
  const pb::JobSpec& spec = record_.spec();
  if (job_.extends_base()) return {};
  if (!input_.files_unused().empty()) return input_.files_unused();
  const auto files = job_.context.records.get<pb::InputFiles>("files", record_.base_job());
  if (!files) {
    const auto report = job_.context.records.get<pb::Report>("report", record_.base_job());
    if (report && report->kept().keys() != report->input().totals().keys())
      return "-u dropped some of their keys";
    return "it has no list of them, as after input from a pipe, a node's restart in mid-job or release 0.3.0";
  }
  if (files->rules() != kReadingRules) return "an earlier release read them, by other rules";
  if (files->skip_cdx_header() != spec.skip_cdx_header()) return "--skip-cdx-header differs";
  const std::optional<pb::InputFiles> alike = job_.base_files();
  if (!alike || has_lifted_takedown(job_.context.records, spec.table(), *alike))
    return "it lacks removed keys that tonight keeps, by other --remove options or a lifted takedown";
  if (lacks_marked_keys(job_.context.records, *alike, spec))
    return "--keep-removed left keys out of it that tonight may keep";
  if (hides_matches(*alike, spec))
    return "tonight's --remove may list keys that a takedown has dropped from it";
  if (spec.input_kind() == pb::INPUT_DATASET) return "the dataset was stored anew";
  if (input_.secret().empty()) return "tonight's input came from a pipe";
  if (has_sum(*files)) return "they are not the oldest of tonight's, as a client needs among so many";
  return files->files().empty() ? "" : "one of its files is gone or has changed";
}

}  // namespace prefixsort
