// How a client prepares a restore.

#include "backup/commands.h"
#include "backup/index.h"
#include "backup/span_plan.h"
#include "backup/steps.h"
#include "client/jobs.h"
#include "client/marks.h"
#include "client/reading/open_table.h"
#include "client/takedowns.h"

namespace prefixsort {
namespace {

pb::Backup choose_backup(const pb::BackupIndex& index, const std::string& place,
                         const RestoreOptions& options) {
  for (const pb::Backup& backup : index.backups() | std::views::reverse) {
    if ((options.version == 0 || backup.version() == options.version) &&
        (options.number == 0 || backup.number() == options.number))
      return backup;
  }
  if (index.backups().empty()) fail(Fault::kMissing, "{} has no backup", place);
  fail(Fault::kMissing, "{0} keeps no such backup; `prefixsort backup list {0}` shows them", place);
}

pb::RestoredFrom describe(const pb::Backup& backup) {
  pb::RestoredFrom from;
  from.set_series(backup.series());
  from.set_number(backup.number());
  from.set_version(backup.version());
  from.set_unix_ms(backup.unix_ms());
  from.set_keep(backup.keep());
  if (backup.has_appended()) *from.mutable_appended() = backup.appended();
  return from;
}

// Each span becomes a range. A row of empty ones, which release 0.8.0 let grow without end, becomes one.
pb::Plan plan_restore(const pb::BackupSpans& spans) {
  pb::Plan plan;
  KeyList splitters;
  pb::BackupSpans ranges;
  std::string last;
  bool was_empty = false;
  const KeyList all = splitters_of(spans);
  for (uint32_t at = 0; const pb::BackupSpan& span : spans.spans()) {
    const std::string from = Bounds::of_range(all, at++).from;
    const bool is_empty = span.totals().keys() == 0;
    if (std::exchange(was_empty, is_empty) && is_empty) continue;
    add_to_list(span, from, last, ranges);
    if (!plan.weights().empty()) splitters.add(from, 0);
    const double share =
        static_cast<double>(span.front_coded_bytes() + 1) / static_cast<double>(span.text_bytes() + 1);
    const auto bytes = static_cast<uint64_t>(share * static_cast<double>(span.totals().bytes()));
    plan.add_weights(static_cast<uint32_t>(std::min<uint64_t>(bytes >> 8, 1 << 30)) + 1);
    plan.set_front_coded_bytes(plan.front_coded_bytes() + bytes);
  }
  plan.set_splitters(splitters.stored());
  plan.set_uses_base(true);
  plan.set_backup_spans(ranges.SerializeAsString());
  return plan;
}

// Otherwise it begins the load, unless that is 0.
bool is_repeat(ClusterClient& client, uint64_t load, const pb::JobSpec& spec, const RestoreOptions& options) {
  const uint64_t job = begin_load(client, load, spec);
  if (job == load) return false;
  const pb::JobSpec first = fetch_job(client, job, 0).record().spec();
  if (first.has_backup()) options.announce(first.backup());
  return true;
}

}  // namespace

pb::Submit prepare_restore(ClusterClient& client, pb::JobSpec spec, const RestoreOptions& options) {
  spec.set_mirror(pb::MIRROR_BEFORE_COMMIT);
  spec.set_upload_digest(fmt::format("{} {}", options.version, options.number));  // for its request id
  pb::Submit submit;
  submit.set_job(new_job_id());
  *submit.mutable_spec() = spec;
  if (!spec.request_id().empty() && is_repeat(client, 0, spec, options)) return submit;

  BackupSteps steps(client, spec.input());
  steps.step.set_restores(true);
  const pb::BackupIndex index = steps.find_newest();
  if (!index.backups().empty()) options.permit(index.table());
  pb::Backup& backup = *steps.step.mutable_read() = choose_backup(index, spec.input(), options);
  if (options.number == 0) steps.rule_out_old_copy(newest_backup(index));
  *backup.mutable_takedowns() = newest_backup(index).takedowns();
  const pb::BackupReply contents = steps.run();
  Totals totals;
  for (const pb::BackupSpan& span : contents.spans().spans()) totals += to_totals(span.totals());
  if (contents.spans().spans().empty() || totals != to_totals(backup.totals()))
    fail(Fault::kCorrupt, "backup {} in {} does not add up to its table", backup.number(), spec.input());
  *spec.mutable_layout() = backup.layout();
  *spec.mutable_backup() = describe(backup);
  *submit.mutable_spec() = spec;
  *submit.mutable_plan() = plan_restore(contents.spans());
  if (is_repeat(client, submit.job(), spec, options)) return submit;
  options.announce(spec.backup());
  const Pin pin(client, submit.job());
  try {
    *submit.mutable_plan()->mutable_takedowns() =
        stage_missing_takedowns(client, spec.table(), contents.takedowns(), submit.job());
    const auto& steps = contents.marks().steps();
    pb::MarkLog marks = stage_marks(client, submit.job(), {steps.begin(), steps.end()});
    if (backup.lost_marks()) marks.set_lost(true);
    if (marks.ByteSizeLong() > 0) *submit.mutable_new_marks() = marks;
  } catch (const Error& error) {
    fail_load(client, submit.job(), error);
    if (error.fault() != Fault::kBadInput) throw;
    fail(error.fault(), "the backup's takedowns need a larger --memory on the nodes: {}", error.what());
  }
  return submit;
}

}  // namespace prefixsort
