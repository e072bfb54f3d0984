#include "leader/jobs/inheritance.h"

#include "job/versions.h"
#include "leader/tables/mark_records.h"
#include "leader/tables/takedowns.h"

namespace prefixsort {
namespace {

// Releases up to 0.9.0 did not tell a takedown's keys from a list's.
uint64_t taken_down_by(const Records& records, uint64_t job) {
  if (job == 0) return 0;
  const pb::JobRecord& record = records.job(job);
  if (record.has_inheritance() || !record.has_takedowns()) return record.inheritance().taken_down_keys();
  return records.get<pb::Report>("report", job).value_or(record.summary()).input().removed_lines();
}

}  // namespace

// An earlier leader may have begun the job by the marks of a version that has been rolled back since.
bool choose_marks(const Records& records, pb::JobRecord& record, bool is_inherited) {
  const pb::JobSpec& spec = record.spec();
  if (record.has_marks() || (is_inherited && record.table_rolled_back())) return false;
  const pb::MarkLog marks = current_inheritance(records, spec.table()).marks();
  if (marks.last() == 0 || (!spec.merge() && !obeys_marks(spec))) return false;
  *record.mutable_marks() = marks;
  return true;
}

void Heir::check() const {
  const pb::JobRecord& record = job_.record;
  const Records& records = job_.context.records;
  const std::string& table = record.spec().table();
  const uint64_t marks = obeys_marks(record.spec()) ? current_inheritance(records, table).marks().last() : 0;
  if (marks == 0) return;
  if (marks != record.marks().last())
    fail(Fault::kConflict,
         "table {} was rolled back to a version with removals while the job ran; submit again", table);
  // Its client has left out the files of a version that is no longer current.
  if (job_.extends_base() && records.job(record.base_job()).inheritance().marks().last() != marks)
    fail(Fault::kConflict, "keys were removed from table {} while the input was being sent; submit again",
         table);
}

void Heir::note_sources(const Ids& sources) {
  const pb::JobSpec& spec = job_.record.spec();
  if (const uint64_t marked = job_.report.source_matches().marked(); marked > 0 && !spec.keep_removed()) {
    fail(Fault::kConflict,
         "the input would bring back keys that a merge or a delete removed from table {} ({} of its lines); "
         "add --keep-removed "
         "to leave them out, or --undo-removals to take them back",
         spec.table(), marked);
  }
  const auto is_known = [&](uint64_t source) { return job_.files.sources.contains(source); };
  if (clearing_ || !job_.record.has_marks() || !std::ranges::all_of(sources, is_known)) return;
  clearing_.emplace();
  for (const uint64_t source : sources) {
    const pb::MarkStep& step = job_.files.sources.at(source).matches().revived();
    if (step.ByteSizeLong() > 0) clearing_->push_back(step);
    job_.budget.charge(step.ByteSizeLong());
  }
}

void Heir::count(const pb::Matches& matches) {
  const Records& records = job_.context.records;
  const uint64_t current = current_version(records.table_or_empty(job_.record.spec().table())).job();
  taken_down_ =
      matches.taken_down() + (job_.extends_base() ? taken_down_by(records, job_.record.base_job()) : 0);
  newly_taken_down_ = taken_down_ - std::min(taken_down_, taken_down_by(records, current));
  job_.report.set_marked_keys(matches.marked());
}

// To clear marks is to compare keys, so the bound pays for that. A list of removals is only loaded.
pb::MarkLog Heir::extend_marks(const pb::MarkLog& base) {
  const pb::Matches& matches = job_.report.source_matches();
  const MarkSteps steps = clearing_.value_or(MarkSteps());
  uint64_t bytes = 0;
  for (const pb::MarkStep& step : steps) bytes += step.ByteSizeLong() + PlanBudget::kTaskBytes;
  pb::MarkLog staged = job_.record.new_marks();
  if (matches.revives_too_many() || (matches.has_revived() && !clearing_) ||
      !job_.budget.pay(bytes * (job_.keepers + 2)))
    staged.set_lost(true);
  return join_marks(job_.context, base, steps, staged,
                    {job_.record.id(), steps.empty() ? Counter::kLoad : Counter::kSort});
}

void Heir::bequeath(pb::InputFiles* files) {
  const Records& records = job_.context.records;
  const pb::JobSpec& spec = job_.record.spec();
  pb::Report& report = job_.report;
  const pb::Inheritance before = current_inheritance(records, spec.table());
  const pb::MarkLog marks = extend_marks(spec.merge() || obeys_marks(spec) ? before.marks() : pb::MarkLog());
  pb::Inheritance& after = *job_.record.mutable_inheritance();
  if (marks.ByteSizeLong() > 0) *after.mutable_marks() = marks;
  after.set_taken_down_keys(taken_down_);
  if (spec.merge()) {
    after.set_merged_keys(before.merged_keys() + (spec.has_append() ? 0 : report.added_keys()));
  } else if (report.base_version() == 0 || report.removed_keys() > newly_taken_down_) {
    report.set_merged_keys(before.merged_keys());
  }
  if (!records.takedowns(spec.table()).empty()) {
    *after.mutable_takedowns_in_force() = to_id_set(takedowns_in_force(records, spec.table()));
    after.set_last_takedown(records.takedowns(spec.table()).rbegin()->first);
  }
  if (!spec.merge()) {
    if (const auto reused = job_.extends_base() ? job_.base_files() : std::nullopt)
      report.set_marked_keys(report.marked_keys() + reused->marked_keys());
    if (files != nullptr) files->set_marked_keys(report.marked_keys());
    if (files != nullptr) files->set_marks(marks.last());
  }
  job_.record.clear_marks();
  job_.record.clear_new_marks();
}

}  // namespace prefixsort
