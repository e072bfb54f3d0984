#include "leader/file_list_builder.h"

namespace prefixsort {

// A job that cannot afford the list may afford its sum.
bool FileListBuilder::pay_for_list(uint64_t sources, const std::function<bool(uint64_t)>& pay) {
  constexpr uint64_t kFileBytes = 40;
  constexpr uint64_t kCallBytes = 300;  // with the digests of two cut files and a sum
  uint64_t fetched = 0;
  sums_ = false;
  for (const pb::FileListing& listing : input_.listings()) {
    sums_ = sums_ || listing.sums();
    if (!listing.sums()) fetched += listing.files() - listing.known_files();
  }
  uint64_t stored = fetched + input_.own_files().files_size();
  if (extends_base(record_, input_))
    stored +=
        tables_.reusable_files(record_.base_job(), record_.spec()).value_or(pb::InputFiles()).files_size();
  if (!context_.memory.fits_now(MemoryBudget::file_list_bytes(stored))) return false;
  const uint64_t fetch_bytes = (fetched * kFileBytes) + (sources * kCallBytes);
  const uint64_t entry_bytes = kFileBytes * (context_.host.cluster->keepers.size() + 2);
  sums_ = sums_ || stored > most_listed_files(record_.nodes(), context_.host.cluster->memory_bytes) ||
          !pay(fetch_bytes + (stored * entry_bytes));
  return !sums_ || pay(fetch_bytes + entry_bytes);
}

void FileListBuilder::collect(const Ids& sources, const std::function<bool(uint64_t)>& pay,
                              const NodeRegistry::Done& done) {
  if (input_.secret().empty() || !pay_for_list(sources.size(), pay)) return done();
  digests_.emplace();
  collected_ = {};
  const auto& held = context_.registry.file_index().of_job(record_.id()).sources;
  const auto left = std::make_shared<size_t>(1);
  for (const uint64_t source : reads_files() ? sources : Ids()) {
    const auto found = held.find(source);
    // A paused node would hold the commit up for as long as a handshake may take.
    if (found == held.end() || !context_.registry.world().up(origin_of(source))) digests_.reset();
    if (!digests_) break;
    collected_ += to_totals(found->second.input().totals());
    pb::Request request;
    request.set_get_digests(source);
    const uint64_t offset = record_.spec().input_kind() == pb::INPUT_LOCAL ? offset_of(origin_of(source)) : 0;
    ++*left;
    context_.registry.call(origin_of(source), request, {record_.id(), Counter::kSort}, 0,
                           [=, this](const Reply& reply) {
                             if (reply.error) digests_.reset();
                             if (digests_) digests_->add(parse<pb::FileDigests>(reply.body), offset);
                             if (--*left == 0) done();
                           });
  }
  if (--*left == 0) done();
}

std::optional<pb::InputFiles> FileListBuilder::finish(const pb::InputSummary& read,
                                                      const pb::Report& report) const {
  // D counts the repeats that -u drops, so the table cannot stand for files that had any.
  if (!digests_ || report.kept().keys() != report.input().totals().keys()) return std::nullopt;
  if (reads_files() && collected_ != to_totals(read.totals())) return std::nullopt;
  pb::InputFiles list;
  if (extends_base(record_, input_)) {
    std::optional<pb::InputFiles> base = tables_.reusable_files(record_.base_job(), record_.spec());
    if (!base || base->secret() != input_.secret()) return std::nullopt;
    list = std::move(*base);
  }
  // A merge's report counts its base's keys, but not the lines that the base had dropped.
  *list.mutable_input() =
      record_.spec().merge() ? with_dropped_lines(report.input(), list.input()) : report.input();
  list.set_secret(input_.secret());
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
  if (extends_base(record_, input_)) return {};
  if (!input_.files_unused().empty()) return input_.files_unused();
  const auto files = context_.records.get<pb::InputFiles>("files", record_.base_job());
  if (!files) {
    const auto report = context_.records.get<pb::Report>("report", record_.base_job());
    if (report && report->kept().keys() != report->input().totals().keys())
      return "-u dropped some of their keys";
    return "it has no list of them, as after input from a pipe, a node's restart in mid-job or release 0.3.0";
  }
  if (files->skip_cdx_header() != spec.skip_cdx_header()) return "--skip-cdx-header differs";
  if (!tables_.reusable_files(record_.base_job(), spec))
    return "it lacks removed keys that tonight keeps, by other --remove options or a lifted takedown";
  if (spec.input_kind() == pb::INPUT_DATASET) return "the dataset was stored anew";
  if (input_.secret().empty()) return "tonight's input came from a pipe";
  if (has_sum(*files)) return "they are not the oldest of tonight's, as a client needs among so many";
  return files->files().empty() ? "" : "one of its files is gone or has changed";
}

}  // namespace prefixsort
