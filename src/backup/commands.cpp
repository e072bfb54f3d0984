#include "backup/commands.h"

#include "backup/chain.h"
#include "backup/index.h"
#include "backup/span_plan.h"
#include "client/exporting/output_roots.h"
#include "client/exporting/shared_export.h"
#include "client/jobs.h"
#include "client/status.h"
#include "client/takedowns.h"
#include "client/versions.h"
#include "job/versions.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

unsigned slots_of(ClusterClient& client) {
  ClusterFile cluster = client.cluster();
  cluster.threads = fetch_status(client).threads();
  return export_slots(cluster);
}

// Has the nodes work at one place.
struct Steps {
  Steps(ClusterClient& client, const std::string& place) : work(client, slots_of(client)) {
    step.set_place(place);
  }

  pb::Request request() const {
    pb::Request request;
    request.set_backup_step(step.SerializeAsString());
    return request;
  }
  pb::BackupReply run() { return parse<pb::BackupReply>(work.run_one(request())); }

  // For a place without an identity. A node may lack the mount, or have an old copy, so all are asked. From
  // then on, only those that see this index or a later one get work.
  pb::BackupIndex find_newest() {
    step.set_list(true);
    work.admit_by({request(), [](NodeId, const std::string&) { return true; }}, {.all_answer = true});
    std::optional<pb::BackupIndex> newest;
    std::optional<Error> error;
    for (const Reply& reply : work.test_replies()) {
      if (reply.error && (!error || error->fault() == Fault::kUnreachable)) error = reply.error;
      if (!reply.error && (!newest || number_in(reply.body) > newest_backup(*newest).number()))
        newest = parse<pb::BackupReply>(reply.body).index();
    }
    pb::BackupIndex index = newest.value_or(pb::BackupIndex());
    const uint64_t number = newest_backup(index).number();
    if (error && (is_damage(*error) || !are_most_witnesses(number > 0))) throw Error(*error);
    if (step.restores())
      work.admit_by({request(), [=](NodeId, const std::string& body) { return number_in(body) >= number; }},
                    {});
    return index;
  }
  // While the right server is away, only machines with an old mount answer. So those that find backups, if
  // any do, must outnumber those that give no answer.
  bool are_most_witnesses(bool has_backups) const {
    const ClusterFile cluster = work.client().cluster();
    const std::vector<Reply> replies = work.test_replies();
    std::set<std::string> silent;
    std::set<std::string> witnesses;
    for (NodeId node = 0; node < replies.size(); ++node) {
      if (replies[node].error && !cluster.nodes[node].drained) silent.insert(cluster.nodes[node].machine);
      if (!replies[node].error && (!has_backups || number_in(replies[node].body) > 0))
        witnesses.insert(cluster.nodes[node].machine);
    }
    for (const std::string& machine : witnesses) silent.erase(machine);
    return witnesses.size() > silent.size();
  }
  static uint64_t number_in(const std::string& reply) {
    return newest_backup(parse<pb::BackupReply>(reply).index()).number();
  }

  NodeWork work;
  pb::BackupStep step;
};

struct HeldVersion {
  HeldVersion(ClusterClient& client, const std::string& name)
      : table(open(client, name)), pin(client, table.summary().job(), Pin::Use::kRead) {}

  static pb::TableView open(ClusterClient& client, const std::string& name) {
    pb::Request request;
    request.mutable_open_table()->set_name(name);
    request.mutable_open_table()->mutable_bounds();
    request.mutable_open_table()->set_wants_splitters(true);
    auto view = client.ask<pb::TableView>(request);
    if (!view.tables().empty())
      fail(Fault::kUsage, "{} is a view; back up each of its tables, such as {}", name, view.tables(0));
    return view;
  }

  pb::TableView table;
  Pin pin;
  TableRanges ranges{table};
};

// From the start of the span before it in a list.
void step_to(const pb::BackupSpan& span, std::string& from) {
  from.resize(span.shared_bytes());
  from += span.from();
}

// One try at the next backup.
class Attempt {
 public:
  Attempt(ClusterClient& client, const BackupOptions& options)
      : client_(client), options_(options), steps_(client, options.place) {
    const std::string files = Path(options.place) / BackupPlace::kFiles;
    *steps_.step.mutable_root() = admit_by_identity(steps_.work, files);
    unmark_ = rule_out_copies(steps_.work, steps_.step.root(), files);
    steps_.step.set_list(true);
    index_ = steps_.run().index();
    if (!index_.backups().empty() && index_.table() != name_)
      fail(Fault::kBadInput, "{} has the backups of table {}; name another place", options.place,
           index_.table());
    backup_ = newest_backup(index_);
  }

  uint64_t builds_on() const { return newest_backup(index_).id(); }

  // Nothing if another backup came first. The table is opened after the index was read, so that later backups
  // have later versions and takedowns.
  std::optional<BackedUp> run() {
    const HeldVersion now(client_, options_.table);
    const pb::TableView& table = now.table;
    const std::unique_ptr<HeldVersion> last = open_last_version();
    backup_.set_keep(list_versions(client_, name_).keep());
    *steps_.step.mutable_survey() = backup_;
    pb::BackupReply survey = take(steps_.run());
    if (options_.from_scratch) survey.Clear();
    for (std::string from; pb::BackupSpan & span : *survey.mutable_spans()->mutable_spans()) {
      step_to(span, from);
      span.set_from(from);
      span.clear_shared_bytes();
    }
    backup_.set_number(backup_.number() + 1);
    backup_.set_id(random_id());
    backup_.set_unix_ms(unix_ms());
    backup_.set_version(table.summary().version());
    backup_.set_job(table.summary().job());
    *backup_.mutable_totals() = table.summary().totals();
    *backup_.mutable_layout() = table.layout();
    write_spans(now.ranges, survey, last.get());
    const bool is_first = publish();
    steps_.work.run_one(unmark_);
    return is_first ? std::optional(BackedUp{backup_, warning_}) : std::nullopt;
  }

 private:
  // The one that was backed up last, if it is still kept, and whole.
  std::unique_ptr<HeldVersion> open_last_version() const try {
    if (backup_.version() == 0) return nullptr;
    auto last = std::make_unique<HeldVersion>(client_, fmt::format("{}@{}", name_, backup_.version()));
    const pb::TableSummary& summary = last->table.summary();
    return summary.job() == backup_.job() && summary.ranges_unreadable() == 0 ? std::move(last) : nullptr;
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
    return nullptr;
  }

  pb::BackupReply take(pb::BackupReply reply) {
    if (warning_.empty()) warning_ = reply.warning();
    return reply;
  }

  void add(const pb::BackupSpan& span) {
    (spans_[span.from()] = span).clear_from();
    totals_ += to_totals(span.totals());
    options_.progress(totals_.bytes, backup_.totals().bytes());
  }

  void write_spans(const TableRanges& ranges, const pb::BackupReply& survey, const HeldVersion* last) {
    const std::vector<PlannedSpan> plan = ranges.plan(survey.spans());
    const std::set<uint64_t> doubted(survey.doubted_chains().begin(), survey.doubted_chains().end());
    // Any other chain is read, and compared with the table.
    const auto is_trusted = [&](const pb::BackupSpan* span) {
      return span != nullptr && !options_.verify && !doubted.contains(span->top().chain());
    };
    std::map<uint64_t, NodeId> tasks;
    for (size_t at = 0; at < plan.size(); ++at) {
      const pb::TableView view = ranges.within(plan[at].bounds);
      if (is_trusted(plan[at].before) && plan[at].before->segments() == hash_of_segments(view)) {
        add(*plan[at].before);
      } else {
        tasks[at] =
            view.ranges().empty() || view.ranges(0).holders().empty() ? kNoNode : view.ranges(0).holders(0);
      }
    }
    const auto make = [&](uint64_t at) {
      pb::BackupStep::Span& span = *steps_.step.mutable_span();
      span.Clear();
      span.set_number(backup_.number());
      *span.mutable_bounds() = plan[at].bounds.to_message();
      *span.mutable_table() = ranges.within(plan[at].bounds);
      span.set_is_one_range(ranges.is_one_range(plan[at].bounds));
      if (plan[at].before != nullptr) *span.mutable_before() = *plan[at].before;
      if (is_trusted(plan[at].before) && last != nullptr)
        *span.mutable_table_before() = last->ranges.within(plan[at].bounds);
      return steps_.request();
    };
    steps_.work.run(tasks, make, [&](const std::string& body) {
      add(take(parse<pb::BackupReply>(body)).spans().spans().at(0));
    });
    if (totals_ != to_totals(backup_.totals()))
      fail(Fault::kCorrupt,
           "the backup's keys do not add up to {}; run `prefixsort verify`, and add --from-scratch",
           options_.table);
  }

  bool publish() {
    pb::BackupStep::Publish& publish = *steps_.step.mutable_publish();
    backup_.clear_added_bytes();
    backup_.clear_stored_bytes();
    for (std::string_view last; auto& [from, span] : spans_) {
      span.set_shared_bytes(common_prefix(std::exchange(last, from), std::string_view(from)));
      span.set_from(from.substr(span.shared_bytes()));
      if (span.top().number() == backup_.number())
        backup_.set_added_bytes(backup_.added_bytes() + span.top().bytes());
      backup_.set_stored_bytes(backup_.stored_bytes() + span.stored_bytes());
      *publish.mutable_spans()->add_spans() = std::move(span);
    }
    *publish.mutable_takedowns() = fetch_takedowns_in_force(client_, name_);
    (*publish.mutable_index() = index_).set_table(name_);
    auto& kept = *publish.mutable_index()->mutable_backups();
    // So that repeats of the command push no other version out.
    if (newest_backup(index_).job() == backup_.job()) kept.RemoveLast();
    *kept.Add() = backup_;
    if (options_.keep != 0 && std::cmp_greater(kept.size(), options_.keep))
      kept.DeleteSubrange(0, kept.size() - static_cast<int>(options_.keep));
    return std::ranges::count(take(steps_.run()).index().backups(), backup_.id(), &pb::Backup::id) > 0;
  }

  ClusterClient& client_;
  const BackupOptions& options_;
  std::string name_ = VersionName::parse(options_.table).table;
  Steps steps_;
  pb::Request unmark_;
  pb::BackupIndex index_;
  pb::Backup backup_;
  std::map<std::string, pb::BackupSpan> spans_;  // by their starts
  Totals totals_;
  std::string warning_;
};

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

// Each span becomes a range.
pb::Plan plan_restore(const pb::BackupSpans& spans) {
  pb::Plan plan;
  KeyList splitters;
  for (std::string from; const pb::BackupSpan& span : spans.spans()) {
    step_to(span, from);
    if (!plan.weights().empty()) splitters.add(from, 0);
    const double share =
        static_cast<double>(span.front_coded_bytes() + 1) / static_cast<double>(span.text_bytes() + 1);
    const auto bytes = static_cast<uint64_t>(share * static_cast<double>(span.totals().bytes()));
    plan.add_weights(static_cast<uint32_t>(std::min<uint64_t>(bytes >> 8, 1 << 30)) + 1);
    plan.set_front_coded_bytes(plan.front_coded_bytes() + bytes);
  }
  plan.set_splitters(splitters.stored());
  plan.set_uses_base(true);
  plan.set_backup_spans(spans.SerializeAsString());
  return plan;
}

uint64_t count_keys(ClusterClient& client, const std::string& table) try {
  return HeldVersion::open(client, table).summary().totals().keys();
} catch (const Error& error) {
  if (error.fault() != Fault::kMissing) throw;
  return 0;
}

void add_takedowns(ClusterClient& client, const std::string& table, const pb::TakedownList& list) try {
  add_missing_takedowns(client, table, list);
} catch (const Error& error) {
  if (error.fault() != Fault::kBadInput) throw;
  fail(error.fault(), "the backup's takedowns need a larger --memory on the nodes: {}", error.what());
}

}  // namespace

BackedUp back_up(ClusterClient& client, const BackupOptions& options) {
  for (;;) {
    Attempt attempt(client, options);
    try {
      if (std::optional<BackedUp> done = attempt.run()) return *done;
    } catch (const Error&) {
      // A backup that comes first clears the drafts of its rivals away.
      if (newest_backup(list_backups(client, options.place)).id() == attempt.builds_on()) throw;
    }
  }
}

pb::BackupIndex list_backups(ClusterClient& client, const std::string& place) {
  return Steps(client, place).find_newest();
}

pb::Submit prepare_restore(ClusterClient& client, pb::JobSpec spec, const RestoreOptions& options) {
  Steps steps(client, spec.input());
  steps.step.set_restores(true);
  const pb::BackupIndex index = steps.find_newest();
  if (!index.backups().empty()) options.permit(index.table());
  pb::Backup& backup = *steps.step.mutable_read() = choose_backup(index, spec.input(), options);
  options.announce(backup);
  *backup.mutable_takedowns() = newest_backup(index).takedowns();
  const pb::BackupReply contents = steps.run();
  Totals totals;
  for (const pb::BackupSpan& span : contents.spans().spans()) totals += to_totals(span.totals());
  if (contents.spans().spans().empty() || totals != to_totals(backup.totals()))
    fail(Fault::kCorrupt, "backup {} in {} does not add up to its table", backup.number(), spec.input());
  *spec.mutable_layout() = backup.layout();
  spec.set_mirror(pb::MIRROR_BEFORE_COMMIT);
  spec.set_upload_digest(fmt::format("{} {}", options.version, options.number));  // for its request id
  if (spec.keep() == 0) spec.set_keep(backup.keep());

  // As a load, it has the guards checked before any takedown is added.
  pb::Submit submit;
  submit.set_job(new_job_id());
  *submit.mutable_spec() = spec;
  *submit.mutable_plan() = plan_restore(contents.spans());
  if (begin_load(client, submit.job(), spec) != submit.job()) return submit;
  const Pin pin(client, submit.job());
  try {
    if (!contents.takedowns().takedowns().empty()) {
      check_shrinkage(spec, count_keys(client, spec.table()), totals.keys);
      add_takedowns(client, spec.table(), contents.takedowns());
    }
  } catch (const Error& error) {
    fail_load(client, submit.job(), error);
    throw;
  }
  return submit;
}

Json backup_json(const pb::Backup& backup) {
  return {{"backup", backup.number()},
          {"version", backup.version()},
          {"job", job_name(backup.job())},
          {"made_unix_ms", backup.unix_ms()},
          {"keys", backup.totals().keys()},
          {"bytes", backup.totals().bytes()},
          {"stored_bytes", backup.stored_bytes()},
          {"added_bytes", backup.added_bytes()}};
}

Json backups_json(const pb::BackupIndex& index) {
  Json backups = Json::array();
  for (const pb::Backup& backup : index.backups()) backups.push_back(backup_json(backup));
  return {{"table", index.table()}, {"backups", std::move(backups)}};
}

}  // namespace prefixsort
