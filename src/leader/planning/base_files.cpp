#include "leader/planning/base_files.h"

#include <algorithm>

#include "job/planning/known_files.h"
#include "leader/tables/mark_records.h"
#include "leader/tables/takedowns.h"

namespace prefixsort {

std::optional<pb::InputFiles> files_read_alike(const Records& records, uint64_t job,
                                               const pb::JobSpec& spec) {
  std::optional<pb::InputFiles> files = records.get<pb::InputFiles>("files", job);
  if (!files || files->skip_cdx_header() != spec.skip_cdx_header()) return std::nullopt;
  if (!files->removals_digest().empty() && files->removals_digest() != spec.removals_digest())
    return std::nullopt;
  return files;
}

std::optional<pb::InputFiles> reusable_files(const Records& records, uint64_t job, const pb::JobSpec& spec) {
  std::optional<pb::InputFiles> files = files_read_alike(records, job, spec);
  if (!files || files->rules() != kReadingRules) return std::nullopt;
  if (spec.merge()) return files;
  if (lacks_marked_keys(records, *files, spec)) return std::nullopt;
  return has_lifted_takedown(records, spec.table(), *files) || hides_matches(*files, spec) ? std::nullopt
                                                                                           : files;
}

bool has_lifted_takedown(const Records& records, const std::string& table, const pb::InputFiles& files) {
  return !std::ranges::includes(takedowns_in_force(records, table), to_ids(files.takedowns()));
}

bool lacks_marked_keys(const Records& records, const pb::InputFiles& files, const pb::JobSpec& spec) {
  return files.marked_keys() > 0 &&
         (!spec.keep_removed() || files.marks() != current_inheritance(records, spec.table()).marks().last());
}

Ids takedowns_to_apply(const Records& records, const pb::JobSpec& spec, uint64_t reused_job) {
  if (spec.merge() || spec.input_kind() == pb::INPUT_BACKUP) return {};
  const pb::InputFiles reused = records.get<pb::InputFiles>("files", reused_job).value_or(pb::InputFiles());
  // A view's takedown only hides. One of release 0.8.0 was added when it did not touch the tables at all.
  Ids own = takedowns_in_force(records, spec.table());
  std::erase_if(own, [&](uint64_t id) {
    const pb::Takedown& takedown = records.takedowns(spec.table()).at(id)->record;
    return takedown.table() != spec.table() || takedown.was_of_view();
  });
  Ids ids;
  std::ranges::set_union(own, to_ids(reused.takedowns()), std::back_inserter(ids));
  return ids;
}

bool hides_matches(const pb::InputFiles& files, const pb::JobSpec& spec) {
  return files.removals_digest() != spec.removals_digest() && files.input().removed_lines() > 0;
}

}  // namespace prefixsort
