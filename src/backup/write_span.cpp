#include "backup/write_span.h"

#include "backup/chain.h"
#include "backup/span_plan.h"
#include "client/reading/table_changes.h"
#include "exchange/recovery/recovery_file.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

// A cursor over all that a table stores within some bounds, with LCPs.
class StoredKeys {
 public:
  StoredKeys(OpenTable& table, const KeyBounds& bounds)
      : keys_(table, {.slices = table.everything(), .bounds = bounds, .as_stored = true}) {}

  bool next() {
    if (!keys_.next()) return false;
    entry_ = keys_.entry();
    entry_.lcp = static_cast<uint32_t>(common_prefix(std::string_view(last_.view()), entry_.key));
    last_.advance(entry_.lcp, entry_.key.substr(entry_.lcp));
    return true;
  }
  const Entry& entry() const { return entry_; }
  const Totals& totals() const { return keys_.stored(); }  // at the end

 private:
  TableCursor keys_;
  KeyBuffer last_;
  Entry entry_;
};

// That of its first range.
std::shared_ptr<const KeyModel> fetch_model(OpenTable& table) {
  std::shared_ptr<const KeyModel> model = KeyModel::none();
  if (table.ranges() == 0) return model;
  pb::Request request;
  const auto offered = table.models().offer(*request.mutable_read_blocks());
  request.mutable_read_blocks()->set_ordinal(0);
  request.mutable_read_blocks()->set_takes_model(true);
  CopyCall call(table, 0, request);
  call.start_waiting();
  while (!call.poll(
      [&](const std::string& page) { model = table.models().take(Page::verified(page), offered); }))
    table.note_step(0, true);
  return model;
}

class SpanWriter {
 public:
  SpanWriter(const SpanHost& host, const BackupPlace& place, const pb::BackupStep::Span& step)
      : place_(place),
        step_(step),
        host_(host),
        table_(host.client, step.table(), [&place](ReadStep) { place.check(); }) {
    const Bounds bounds = Bounds::of_message(step.bounds());
    bounds_ = {bounds.from, bounds.to};
  }

  // A file of this node's that has just the span's keys is a first piece as it is.
  std::optional<pb::BackupSpan> copy_own_file() const try {
    if (!step_.is_one_range() || table_.ranges() != 1) return std::nullopt;
    const KeyFile file(host_.open_own(table_.range(0).segment()));
    const pb::SegmentMetadata metadata = read_metadata(file).segment();
    const bool names_other_keys =
        !metadata.change().from().empty() || metadata.change().matches().has_near_miss();
    if ((step_.from_scratch() && names_other_keys) || metadata.has_parent() || !file.is_indexed() ||
        to_totals(metadata.kept()) != to_totals(table_.range(0).totals()))
      return std::nullopt;
    const uint64_t tails_bytes = metadata.read().bytes() - metadata.prefix_sum();
    return start_chain(file, metadata.kept(), std::max(tails_bytes, file.bytes()));
  } catch (const Error& error) {
    if (!is_damage(error)) throw;
    return std::nullopt;
  }

  pb::BackupSpan write_all() {
    KeyFileWriter out = start_piece(fetch_model(table_));
    StoredKeys keys(table_, bounds_);
    while (keys.next()) out.add(keys.entry());
    out.finish();
    return start_chain(KeyFile(File::open(host_.draft)), to_message(keys.totals()), out.front_coded_bytes());
  }

  // Nothing if they take most of its keys away, or any in a backup from scratch.
  std::optional<pb::BackupSpan> write_changes(const pb::BackupSpan& before) {
    if (step_.has_table_before() && before.segments() == hash_of_segments(step_.table_before())) {
      try {
        return write_piece(before, std::bind_front(&SpanWriter::compare_with_version, this));
      } catch (const VersionUnreadable&) {
        place_.check();
      }
    }
    return write_piece(before, [&](const TableChanges::Take& take) { compare_with_chain(before, take); });
  }

  // A table's splitters are starts of keys that it once had. Empty if this one shows at most one byte more
  // than the span's first key does.
  std::string plain_start() {
    StoredKeys keys(table_, bounds_);
    if (!keys.next()) return {};
    const size_t shared = common_prefix(std::string_view(bounds_.from), keys.entry().key);
    return std::string(keys.entry().key.substr(0, bounds_.from.size() > shared + 1 ? shared + 1 : 0));
  }

 private:
  struct VersionUnreadable : std::exception {};

  std::optional<pb::BackupSpan> write_piece(
      const pb::BackupSpan& before, const std::function<void(const TableChanges::Take&)>& read_changes) {
    pb::BackupSpan span = before;
    KeyFileWriter out = start_piece(model_of(place_, span));
    Totals totals = to_totals(span.totals());
    std::optional<std::string> last;
    read_changes([&](const KeyChange& change) {
      const auto [key, copies] = change;
      if (copies == 0) return;
      out.add({key, static_cast<uint32_t>(last ? common_prefix(*last, key) : 0), count_of_change(copies)});
      last = key;
      totals.add(key, copies);
      if (copies < 0) span.set_removed_keys(span.removed_keys() - copies);
    });
    if (!last) return span;
    *span.mutable_totals() = to_message(totals);
    if (loses_most(span, span.removed_keys() - before.removed_keys())) return std::nullopt;
    if (step_.from_scratch() && span.removed_keys() > 0) return std::nullopt;
    out.finish();
    add_piece(place_, step_.number(), KeyFile(File::open(host_.draft)), span);
    return span;
  }

  // The chain has the same keys as the old version, so a lost range is not worth waiting for.
  void compare_with_version(const TableChanges::Take& take) const try {
    const auto watcher = [&](ReadStep next) {
      place_.check();
      if (next == ReadStep::kAwaitLostRange) fail(Fault::kUnreachable, "a range is lost");
    };
    TableChanges(host_.client, step_.table_before(), step_.table(), watcher).read(take, bounds_);
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnreachable) throw;
    throw VersionUnreadable();
  }

  void compare_with_chain(const pb::BackupSpan& span, const TableChanges::Take& take) {
    std::shared_ptr<void> turn;
    Chain chain(place_, span);
    const KeyFile& first_piece = fetch(chain);
    turn = host_.chain_turns.take([&] { place_.check(); });
    KeyFileCursor first(first_piece);
    Chain::Cursor<KeyFileCursor> before(chain, first);
    StoredKeys now(table_, bounds_);
    for (PairMerge merge; merge.next(before, now);) {
      const uint64_t copies =
          (merge.in_right() ? now.entry().count : 0) - (merge.in_left() ? before.entry().count : 0);
      if (copies != 0) take({merge.key(), static_cast<int64_t>(copies)});
    }
  }

  static const KeyFile& fetch(Chain& chain) try { return *chain.fetch(); } catch (const Error& error) {
    throw as_damage(error);
  }

  KeyFileWriter start_piece(std::shared_ptr<const KeyModel> model) const {
    return {File::create(host_.draft), {.codec = Codec::kBalanced}, std::move(model)};
  }

  pb::BackupSpan start_chain(const KeyFile& first, const pb::Totals& totals,
                             uint64_t front_coded_bytes) const {
    pb::BackupSpan span;
    span.set_text_bytes(totals.bytes());
    span.set_front_coded_bytes(front_coded_bytes);
    *span.mutable_totals() = totals;
    add_piece(place_, step_.number(), first, span);
    if (step_.ignores_drafts() && span.has_model())
      place_.write(span.model(), BackupPlace::give_text(first.key_model()->stored()));
    return span;
  }

  const BackupPlace& place_;
  const pb::BackupStep::Span& step_;
  const SpanHost& host_;
  OpenTable table_;
  KeyBounds bounds_;
};

// Of the note that has the latest try's result. It is cleared with other files.
std::string receipt_name(const pb::BackupStep::Span& step) {
  pb::BackupFile file;
  file.set_number(step.number());
  file.set_checksum(checksum(step.bounds().SerializeAsString(), step.before().top().checksum()));
  return BackupPlace::name_of(file) + ".done";
}

// Empty if there is none to go on from. Its pieces are checked with all others, before the publication.
pb::BackupReply read_receipt(const BackupPlace& place, const pb::BackupStep::Span& step) try {
  if (step.ignores_drafts()) return {};
  auto reply = parse<pb::BackupReply>(place.read_note(receipt_name(step)));
  const pb::BackupSpan& span = reply.spans().spans().at(0);
  if (span.has_model() && !place.has(span.model())) return {};
  if ((step.from_scratch() && span.removed_keys() > 0) || is_far_too_long(span)) return {};
  return reply;
} catch (const Error& error) {
  if (!is_damage(error)) throw;
  return {};
}

}  // namespace

pb::BackupReply write_span(const SpanHost& host, const BackupPlace& place, const pb::BackupStep::Span& step) {
  SpanWriter writer(host, place, step);
  pb::BackupReply reply = read_receipt(place, step);
  const pb::BackupSpan before = reply.has_spans() ? reply.spans().spans(0) : step.before();
  if (!reply.has_spans() || step.compares() || before.segments() != hash_of_segments(step.table())) {
    std::optional<pb::BackupSpan> span;
    try {
      if (before.has_top()) span = writer.write_changes(before);
    } catch (const Error& error) {
      if (!is_damage(error)) throw;
      reply.set_warning(error.what());
    }
    if (!span) span = writer.copy_own_file();
    if (!span) span = writer.write_all();
    span->set_segments(hash_of_segments(step.table()));
    reply.clear_spans();
    *reply.mutable_spans()->add_spans() = *span;
    place.write_note(receipt_name(step), reply.SerializeAsString(), BackupPlace::Format::kSecond);
  }
  if (step.from_scratch()) reply.set_plain_start(writer.plain_start());
  return reply;
}

}  // namespace prefixsort
