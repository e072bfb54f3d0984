#include "leader/file_list_builder.h"

namespace prefixsort {

uint64_t FileListBuilder::cost_bytes(uint64_t sources) const {
  constexpr uint64_t kFileBytes = 40;
  constexpr uint64_t kCallBytes = 300;
  if (input_.secret().empty()) return 0;
  uint64_t files = input_.own_files().files_size();
  for (const pb::FileListing& listing : input_.listings()) files += listing.files();
  if (extends_base(record_, input_))
    files +=
        tables_.reusable_files(record_.base_job(), record_.spec()).value_or(pb::InputFiles()).files_size();
  const uint64_t copies = context_.host.cluster->keepers.size() + 3;
  return (files * kFileBytes * copies) + (sources * kCallBytes);
}

void FileListBuilder::collect(const Ids& sources, const NodeRegistry::Done& done) {
  if (input_.secret().empty()) return done();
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
  const auto add = [&](const pb::InputFiles::File& file) {
    if (file.text_bytes() > 0) *list.add_files() = file;
  };
  for (const pb::InputFiles::File& file : input_.own_files().files()) add(file);
  for (const auto& [position, file] : digests_->files()) add(file);
  if (static_cast<uint64_t>(list.files_size()) >
      most_listed_files(record_.nodes(), context_.host.cluster->memory_bytes))
    return std::nullopt;
  return list;
}

}  // namespace prefixsort
