// How a client directs a backup.

#include "backup/chain.h"
#include "backup/commands.h"
#include "backup/index.h"
#include "backup/span_plan.h"
#include "backup/steps.h"
#include "base/checksum.h"
#include "client/exporting/output_roots.h"
#include "client/jobs.h"
#include "client/reading/open_table.h"
#include "client/takedowns.h"
#include "client/versions.h"
#include "delta/marks.h"
#include "job/versions.h"
#include "protocol/ids.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

struct HeldVersion {
  HeldVersion(ClusterClient& client, const std::string& name)
      : table(open(client, name)), pin(client, table.summary().job(), Pin::Use::kRead) {}

  static pb::TableView open(ClusterClient& client, const std::string& name) {
    pb::Request request;
    request.mutable_open_table()->set_name(name);
    request.mutable_open_table()->mutable_bounds();
    request.mutable_open_table()->set_wants_splitters(true);
    request.mutable_open_table()->set_wants_lineage(true);
    auto view = client.ask<pb::TableView>(request);
    if (!view.tables().empty())
      fail(Fault::kUsage, "{} is a view; back up each of its tables, such as {}", name, view.tables(0));
    return view;
  }

  pb::TableView table;
  Pin pin;
  TableRanges ranges{table};
};

// Of the pieces that this backup has written.
uint64_t own_bytes(const pb::BackupSpan& span, uint64_t number) {
  if (span.top().number() != number) return 0;
  uint64_t bytes = span.top().bytes();
  for (const pb::BackupFile& piece : span.earlier_tries()) bytes += piece.bytes();
  return bytes;
}

uint64_t file_checksum(std::string_view bytes) {
  return BackupPlace::describe(0, 0, BackupPlace::give_text(bytes)).checksum();
}

// Of what is hidden by the takedowns that were added by then.
uint64_t sum_hidden(const pb::TakedownList& list, int64_t until_ms) {
  uint64_t sum = 0;
  for (const pb::Takedown& takedown : list.takedowns())
    if (takedown.added_unix_ms() <= until_ms) sum += checksum(takedown.hidden().SerializeAsString());
  return sum;
}

// One try at the next backup.
class Attempt {
 public:
  Attempt(ClusterClient& client, const BackupOptions& options)
      : client_(client), options_(options), steps_(client, options.place) {
    const std::string files = Path(options.place) / BackupPlace::kFiles;
    *steps_.step.mutable_root() = admit_by_identity(steps_.work, files);
    unmark_ = rule_out_copies(steps_.work, steps_.step.root(), files);
    steps_.step.set_will_check(true);
    steps_.step.set_list(true);
    const pb::BackupReply listed = steps_.run();
    if (listed.damaged_index() != 0) throw Error(Fault::kCorrupt, listed.warning());
    index_ = listed.index();
    if (!index_.backups().empty() && index_.table() != name_)
      fail(Fault::kBadInput, "{} has the backups of table {}; name another place", options.place,
           index_.table());
    backup_ = newest_backup(index_);
    result_.gap = steps_.describe_gap(backup_);
  }

  uint64_t builds_on() const { return newest_backup(index_).number(); }

  // Nothing if another backup came first.
  std::optional<BackedUp> run() {
    try {
      write();
      const bool is_first = publish();
      unmark();
      if (is_first) steps_.record_as_last(backup_, index_);
      if (is_first) return result_;
    } catch (const Error& error) {
      const pb::BackupIndex now = list_backups(client_, options_.place).index;
      if (is_in(now))
        fail(error.fault(), "backup {} was written, but may not be durable; run the command again: {}",
             backup_.number(), error.what());
      // A backup that comes first clears the drafts of its rivals away.
      if (newest_backup(now).number() <= newest_backup(index_).number()) throw;
    }
    return std::nullopt;
  }

 private:
  using Tasks = std::map<uint64_t, NodeId>;  // by position in the plan

  // The table is opened after the index was read, so that later backups have later versions and takedowns.
  void write() {
    now_ = std::make_unique<HeldVersion>(client_, options_.table);
    const pb::TableView& table = now_->table;
    last_ = open_last_version();
    if (const uint32_t keep = unless_removed(list_versions).keep(); keep != 0) backup_.set_keep(keep);
    *steps_.step.mutable_survey() = backup_;
    note_damage(survey_ = steps_.run());
    if (backup_.number() != 0 && !survey_.has_takedowns()) check_own_takedowns_replace();
    if (options_.from_scratch) survey_.clear_spans();
    backup_.set_number(backup_.number() + 1);
    backup_.set_id(id_);
    backup_.set_unix_ms(unix_ms());
    backup_.set_version(table.summary().version());
    backup_.set_job(table.summary().job());
    *backup_.mutable_totals() = table.summary().totals();
    *backup_.mutable_layout() = table.layout();
    if (backup_.series() == 0) backup_.set_series(id_);
    backup_.clear_appended();
    if (const auto appended = appended_in(table.lineage())) *backup_.mutable_appended() = *appended;
    plan_ = now_->ranges.plan(survey_.spans());
    spans_.resize(plan_.size());
    write_spans(keep_unchanged_spans());
    check_and_mend();
    if (totals_ != to_totals(backup_.totals()))
      fail(Fault::kCorrupt,
           "the backup's keys do not add up to {}; run `prefixsort verify`, and add --from-scratch",
           options_.table);
  }

  // The one that was backed up last, if it is still kept, and whole.
  std::unique_ptr<HeldVersion> open_last_version() const try {
    if (backup_.version() == 0 || options_.verify) return nullptr;
    auto last = std::make_unique<HeldVersion>(client_, fmt::format("{}@{}", name_, backup_.version()));
    const pb::TableSummary& summary = last->table.summary();
    return summary.job() == backup_.job() && summary.ranges_unreadable() == 0 ? std::move(last) : nullptr;
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
    return nullptr;
  }

  void note_damage(const pb::BackupReply& reply) {
    if (result_.damage.empty()) result_.damage = reply.warning();
  }

  void set_span(uint64_t at, const pb::BackupSpan& span) {
    totals_ -= to_totals(spans_.at(at).totals());
    totals_ += to_totals(span.totals());
    spans_[at] = span;
    options_.progress(totals_.bytes, backup_.totals().bytes());
  }

  // Returns the others.
  Tasks keep_unchanged_spans() {
    Tasks changed;
    for (size_t at = 0; at < plan_.size(); ++at) {
      const pb::TableView view = now_->ranges.within(plan_.bounds(at));
      const pb::BackupSpan* before = plan_.before[at];
      if (before != nullptr && !options_.verify && before->segments() == hash_of_segments(view)) {
        set_span(at, *before);
      } else {
        changed[at] =
            view.ranges().empty() || view.ranges(0).holders().empty() ? kNoNode : view.ranges(0).holders(0);
      }
    }
    return changed;
  }

  void write_spans(const Tasks& tasks) {
    const auto prepare = [&](uint64_t at) {
      const Bounds bounds = plan_.bounds(at);
      const pb::BackupSpan* before = plan_.before[at];
      pb::BackupStep::Span& span = *steps_.step.mutable_span();
      span.Clear();
      span.set_number(backup_.number());
      *span.mutable_bounds() = bounds.to_message();
      *span.mutable_table() = now_->ranges.within(bounds);
      span.set_is_one_range(now_->ranges.is_one_range(bounds));
      span.set_compares(options_.verify);
      span.set_from_scratch(options_.from_scratch);
      span.set_ignores_drafts(survey_.has_damaged_draft() || spoiled_.contains(at));
      if (before == nullptr) return;
      *span.mutable_before() = *before;
      if (last_) *span.mutable_table_before() = last_->ranges.within(bounds);
    };
    steps_.run_all(tasks, prepare, [&](const pb::BackupReply& reply) {
      note_damage(reply);
      set_span(reply.task(), reply.spans().spans().at(0));
      if (!reply.plain_start().empty()) plain_starts_[reply.task()] = reply.plain_start();
    });
  }

  // Returns the damaged ones. Of those in `unread_`, it reads only this backup's own pieces.
  Tasks check_spans(const Tasks& tasks) {
    Tasks damaged;
    const auto prepare = [&](uint64_t at) {
      *steps_.step.mutable_check()->mutable_top() = spans_[at].top();
      steps_.step.mutable_check()->set_least_number(unread_.contains(at) ? backup_.number() : 0);
    };
    steps_.run_all(tasks, prepare, [&](const pb::BackupReply& reply) {
      note_damage(reply);
      if (!reply.warning().empty()) damaged[reply.task()] = kNoNode;
      options_.progress(totals_.bytes, backup_.totals().bytes());
    });
    return damaged;
  }

  void check_and_mend() {
    constexpr int kMostRewrites = 3;
    const std::set<uint64_t> doubted(survey_.doubted_chains().begin(), survey_.doubted_chains().end());
    Tasks due;
    for (size_t at = 0; at < spans_.size(); ++at) {
      const bool is_spared =
          options_.quick && !options_.verify && !doubted.contains(spans_[at].top().chain());
      if (is_spared) unread_[at] = kNoNode;
      if (!is_spared || spans_[at].top().number() == backup_.number()) due[at] = kNoNode;
    }
    Tasks damaged = check_spans(due);
    if (!result_.damage.empty()) damaged.merge(check_spans(std::exchange(unread_, {})));
    for (int rewrites = 0; !damaged.empty(); ++rewrites, damaged = check_spans(damaged)) {
      if (rewrites == kMostRewrites)
        fail(Fault::kCorrupt, "{} does not give back what is written to it, so no backup was made: {}",
             options_.place, result_.damage);
      for (const uint64_t at : damaged | std::views::keys)
        if (std::exchange(plan_.before[at], nullptr) == nullptr) spoiled_.insert(at);
      write_spans(damaged);
    }
    for (const uint64_t at : unread_ | std::views::keys)
      result_.unread_bytes += spans_[at].stored_bytes() - own_bytes(spans_[at], backup_.number());
  }

  void list_spans(pb::BackupSpans& list) {
    backup_.clear_added_bytes();
    backup_.clear_stored_bytes();
    backup_.clear_rests_on_tries();
    std::string last;
    for (size_t at = 0; at < spans_.size(); ++at) {
      const pb::BackupSpan& span = spans_[at];
      // Its start may be that of a removed key.
      if (options_.from_scratch && at > 0 && span.totals().keys() == 0) continue;
      backup_.set_added_bytes(backup_.added_bytes() + own_bytes(span, backup_.number()));
      backup_.set_stored_bytes(backup_.stored_bytes() + span.stored_bytes());
      if (span.top().number() == backup_.number() && !span.earlier_tries().empty())
        backup_.set_rests_on_tries(true);
      add_to_list(span, plain_starts_.contains(at) ? plain_starts_[at] : plan_.bounds(at).from, last, list);
    }
  }

  // A backup holds its version as any reader does, even if the table is removed.
  template <typename Ask>
  std::invoke_result_t<Ask, ClusterClient&, const std::string&> unless_removed(Ask ask) const try {
    return ask(client_, name_);
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
    return {};
  }

  // Keys can be written anew, but a list may be the only record of a takedown. Later ones only lengthen it.
  // Restored ones have other ids, so their keys are compared, if the backup has a sum of those.
  void check_own_takedowns_replace() const {
    const pb::BackupFile& lost = backup_.takedowns();
    const pb::TakedownList own = unless_removed(fetch_takedowns_in_force);
    if (file_checksum(own.SerializeAsString().substr(0, lost.bytes())) == lost.checksum() ||
        lost.checksum() + sum_hidden(own, backup_.takedowns_until_ms()) == backup_.takedowns_sum())
      return;
    fail(Fault::kCorrupt,
         "{}. It lists takedowns that are not all in force here, and a new backup would drop them: put the "
         "file back from a copy, or check the takedowns of {} and back it up to a new place",
         survey_.warning(), name_);
  }

  // One of the last backup's that this cluster has never known has not been lifted, but lost with a
  // catalogue.
  pb::TakedownList gather_takedowns() {
    pb::TakedownList list = unless_removed(fetch_takedowns_in_force);
    std::set<uint64_t> lists;
    for (const pb::Takedown& takedown : list.takedowns())
      lists.insert(checksum(takedown.hidden().SerializeAsString()));
    std::set<uint64_t> ids = {0};
    std::set<int64_t> known;  // by their times, which a restore keeps
    for (const auto all = unless_removed(
             [](ClusterClient& client, const std::string& name) { return list_takedowns(client, name); });
         const pb::Takedown& takedown : all.takedowns()) {
      known.insert(takedown.added_unix_ms());
      ids.insert(takedown.id());
    }
    for (const pb::Takedown& takedown : survey_.takedowns().takedowns()) {
      if (known.contains(takedown.added_unix_ms()) ||
          lists.contains(checksum(takedown.hidden().SerializeAsString())))
        continue;
      // A gap in the ids is a takedown that was lifted, and then forgotten.
      if (takedown.id() < *ids.rbegin() && !ids.contains(takedown.id())) continue;
      (*list.add_takedowns() = takedown).clear_id();
      ++result_.unknown_takedowns;
    }
    return list;
  }

  void gather_marks(pb::BackupStep::Publish& publish) {
    const pb::MarkLog marks = fetch_job(client_, backup_.job(), 0).record().inheritance().marks();
    backup_.set_lost_marks(marks.lost());
    if (marks.last() == 0) backup_.clear_marks();
    for (pb::MarkStep& step : fetch_mark_steps(
             marks.last(), [&](const pb::Request& request) { return client_.ask<pb::MarkRecord>(request); }))
      *publish.mutable_marks()->add_steps() = std::move(step);
  }

  bool publish() {
    pb::BackupStep::Publish& publish = *steps_.step.mutable_publish();
    gather_marks(publish);
    list_spans(*publish.mutable_spans());
    const pb::TakedownList& list = *publish.mutable_takedowns() = gather_takedowns();
    int64_t until_ms = 0;
    for (const pb::Takedown& takedown : list.takedowns())
      until_ms = std::max(until_ms, takedown.added_unix_ms());
    backup_.set_takedowns_until_ms(until_ms);
    backup_.set_takedowns_sum(file_checksum(list.SerializeAsString()) + sum_hidden(list, until_ms));
    (*publish.mutable_index() = index_).set_table(name_);
    auto& kept = *publish.mutable_index()->mutable_backups();
    // So that repeats of the command push no other version out.
    if (newest_backup(index_).job() == backup_.job()) kept.RemoveLast();
    *kept.Add() = backup_;
    if (options_.keep != 0 && std::cmp_greater(kept.size(), options_.keep))
      kept.DeleteSubrange(0, kept.size() - static_cast<int>(options_.keep));
    const pb::BackupReply reply = steps_.run();
    result_.untidy = reply.untidy();
    return is_in(reply.index());
  }

  bool is_in(const pb::BackupIndex& index) const {
    return std::ranges::count(index.backups(), id_, &pb::Backup::id) > 0;
  }

  void unmark() try { steps_.work.run_one(unmark_); } catch (const Error& error) {
    if (result_.untidy.empty()) result_.untidy = error.what();
  }

  ClusterClient& client_;
  const BackupOptions& options_;
  std::string name_ = VersionName::parse(options_.table).table;
  uint64_t id_ = random_id();
  BackupSteps steps_;
  pb::Request unmark_;
  pb::BackupIndex index_;
  BackedUp result_;
  pb::Backup& backup_ = result_.backup;
  std::unique_ptr<HeldVersion> now_;
  std::unique_ptr<HeldVersion> last_;
  pb::BackupReply survey_;
  SpanPlan plan_;
  std::vector<pb::BackupSpan> spans_;  // whose starts are the plan's
  std::map<uint64_t, std::string> plain_starts_;
  Tasks unread_;
  std::set<uint64_t> spoiled_;  // whose new chain was damaged
  Totals totals_;
};

}  // namespace

std::vector<std::string> BackedUp::warnings() const {
  std::vector<std::string> all;
  if (!damage.empty()) all.push_back(damage + ". This backup is whole, but earlier ones may not be");
  if (!gap.empty())
    all.push_back("this backup may have gone to an old copy of its place. Apart from it, " + gap);
  if (!untidy.empty())
    all.push_back("the backup is made, but the place may still have files that are no longer needed: " +
                  untidy);
  if (unknown_takedowns > 0)
    all.push_back(
        fmt::format("this cluster does not know {} of the last backup's takedowns, so this backup keeps them "
                    "too, and a restore will add them",
                    unknown_takedowns));
  return all;
}

BackedUp back_up(ClusterClient& client, const BackupOptions& options) {
  for (uint64_t least = 0;;) {
    Attempt attempt(client, options);
    if (attempt.builds_on() < least)
      fail(Fault::kFailed, "the nodes see different backups in {}; check their mounts", options.place);
    if (std::optional<BackedUp> done = attempt.run()) return *done;
    least = attempt.builds_on() + 1;
  }
}

}  // namespace prefixsort
