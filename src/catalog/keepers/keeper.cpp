// The folder holds `records` (see record_log.cpp), `reserve` (see reserve.h) and `promise`, the highest epoch
// that fenced this keeper (see number_file.h).
//
// An empty file `kept-EPOCH.SEQUENCE` says that the disk's state at that write has been kept.
#include "catalog/keepers/keeper.h"

#include "base/error.h"
#include "base/log.h"
#include "catalog/boot_clock.h"
#include "catalog/number_file.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

constexpr size_t kFetchBytes = size_t{1} << 20;
constexpr uint64_t kSlackBytes = uint64_t{4} << 20;
constexpr uint64_t kReserveStepBytes = 64 << 10;  // to grow it costs more than a small write
constexpr const char* kLogName = RecordLog::kKeepersName;
constexpr const char* kDraftName = "records.draft";
constexpr const char* kPromiseName = "promise";

std::vector<Path> files_at(const Path& path) {
  if (!is_directory(path)) return {path};
  std::vector<Path> files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(path))
    if (entry.is_regular_file()) files.push_back(entry);
  return files;
}

// Some file systems have no hard links. A copy is begun only if it leaves the node room.
void link_or_copy(const Path& from, const Path& to) {
  using enum std::filesystem::copy_options;
  std::error_code error;
  copy(from, to, recursive | create_hard_links, error);
  if (!error) return;
  if (error != std::errc::operation_not_permitted && error != std::errc::operation_not_supported &&
      error != std::errc::function_not_supported && error != std::errc::cross_device_link)
    fail(Fault::kDisk, "cannot link {} into {}: {}", from.string(), to.string(), error.message());
  remove_all(to);
  uint64_t bytes = kSlackBytes;
  for (const Path& file : files_at(from)) bytes += file_size(file);
  if (space(to.parent_path()).available < bytes)
    fail(Fault::kDisk,
         "{} has writes that the cluster went on without, and no room for a copy: stop the node, "
         "and move its folder away",
         from.string());
  copy(from, to, recursive);
  for (const Path& file : files_at(to)) File::open(file).sync();
}

}  // namespace

Keeper::Keeper(Path folder, NodeId self, Path gap_file, Path sequence_file, HostCopy host_copy)
    : folder_(std::move(folder)),
      gap_file_(std::move(gap_file)),
      sequence_file_(std::move(sequence_file)),
      host_copy_(std::move(host_copy)),
      first_incarnation_(random_id()),
      watch_(self, boot_ms()),
      grants_(boot_ms()) {}

keeper::Answer Keeper::serve(const keeper::Request& request) {
  const std::scoped_lock lock(mutex_);
  if (!loaded_) load();
  keeper::Answer answer;
  answer.set_accepted(act(request, answer));
  if (answer.accepted() && (request.has_append() || request.install().last())) {
    note_last_gap();
    note_last_write();
    if (log_) host_copy_.follow(*log_, request.has_append() ? &request.append().entry() : nullptr);
  }
  if (const auto kept = request.has_fence() ? host_copy_.stamp_in(request.founding()) : std::nullopt) {
    set_stamp(answer.mutable_host_stamp(), *kept);
    answer.set_is_host_copy_damaged(host_copy_.is_damaged());
  }
  // Answers to a command are of different moments under a leader that writes, so they cannot be compared.
  const bool is_election = request.has_fence() || (request.epoch() == 0 && request.founding() != kNoFounding);
  if (log_ && is_election)
    for (const auto& [keeper, synced] : log_->progress()) add_progress(&answer, keeper, synced);
  answer.set_has_gone_back(has_gone_back_);
  answer.set_promised_epoch(promised_epoch());
  answer.set_standing(standing_);
  set_stamp(answer.mutable_stamp(), stamp());
  if (log_) answer.set_config(log_->config());
  answer.set_founding(founding_);
  answer.set_has_foreign_gap(!gap_file_.empty() && last_gap_epoch() != noted_gap_);
  watch_.follow(founding_, stamp(), parse_config(answer.config()), boot_ms());
  const KeeperWatch::State watch = watch_.state(boot_ms());
  answer.set_incarnation(first_incarnation_ + watch.spell);
  if (standing_ != keeper::SOUND) verified_.reset();
  answer.set_verified(watch.is_unbroken && verified_ == answer.incarnation());
  grants_.follow(request, watch.spell, answer, boot_ms(), log_ ? log_->log_head() : "");
  if (answer.accepted() && request.has_append()) answer.clear_config();  // the leader has it
  if (watch.heard > stamp()) set_stamp(answer.mutable_heard(), watch.heard);
  answer.set_accepts_loss(accepts_loss_ && !lost_.empty());
  answer.mutable_lost()->Assign(lost_.begin(), lost_.end());
  if (std::error_code ignored; exists(kept_folder_, ignored)) answer.set_kept_folder(kept_folder_);
  // Enough to write the whole log afresh, and to go on appending.
  const uint64_t reserve_bytes = (log_ ? log_->size_bytes() : 0) + kSlackBytes;
  reserve_.refill((reserve_bytes / kReserveStepBytes + 1) * kReserveStepBytes);
  // No record needs more, and above it the size of this answer, which is upkeep, would vary with the disk.
  constexpr uint64_t kAmpleBytes = uint64_t{16} << 30;
  answer.set_room_bytes(std::min(reserve_.room(reserve_bytes), kAmpleBytes));
  return answer;
}

KeeperSnapshot Keeper::snapshot(const RecordLog::Wanted& wanted) {
  const std::scoped_lock lock(mutex_);
  if (!log_ || standing_ != keeper::SOUND) fail(Fault::kUnreachable, "this keeper has not caught up");
  return {log_->records(wanted), brief_config(log_->config()), grants_.visible(), stamp()};
}

uint64_t Keeper::scrub() {
  const std::scoped_lock lock(mutex_);
  if (!log_ || standing_ != keeper::SOUND) return 0;
  try {
    log_->check();
    const std::optional<uint64_t> promise = read_number_file(folder_ / kPromiseName);
    if (!promise || *promise < fenced_epoch_)
      fail(Fault::kCorrupt, "{} is damaged", (folder_ / kPromiseName).string());
  } catch (const Error& error) {
    standing_ = keeper::DOUBTFUL;
    log("keeper_doubtful", "{}, so it counts only once it has caught up", error.what());
  }
  return log_->size_bytes();
}

void Keeper::keep_if_given_up(const std::string& config) {
  const std::scoped_lock lock(mutex_);
  if (!exists(folder_ / kLogName)) return;
  if (!loaded_) load();
  keep_later_records(config);
}

bool Keeper::join(Founding founding) {
  const std::scoped_lock lock(mutex_);
  if (!loaded_ && exists(folder_ / kLogName)) load();
  if (!may_join(founding_, founding)) return false;
  write_founding(founding);
  return true;
}

void Keeper::write_founding(Founding founding) {
  if (founding_ == founding) return;
  reserve_.draw_for([&] { write_number_file(founding_file(folder_.parent_path()), founding); });
  founding_ = founding;
}

// Keepers that were given up know nothing of the gap. With one that has forgotten it they would be a quorum.
void Keeper::note_last_gap() {
  const uint64_t epoch = last_gap_epoch();
  if (gap_file_.empty() || (noted_gap_ == epoch && !lacks_gap_note_)) return;
  noted_gap_ = epoch;
  try {
    write_number_file(gap_file_, epoch, 0644);
    lacks_gap_note_ = false;
  } catch (const Error& error) {
    if (!std::exchange(lacks_gap_note_, true)) log("gap_not_noted", "{}", error.what());
  }
}

// Not synced, so that writes wait no longer. A note that is old or torn only says less.
void Keeper::note_last_write() {
  has_gone_back_ = false;
  if (sequence_file_.empty()) return;
  try {
    const File file =
        exists(sequence_file_) ? File::open_for_writing(sequence_file_) : File::create(sequence_file_, 0644);
    file.write_at(0, number_file_text(stamp().sequence));
    lacks_sequence_note_ = false;
  } catch (const std::exception& error) {
    if (!std::exchange(lacks_sequence_note_, true)) log("sequence_not_noted", "{}", error.what());
  }
}

uint64_t Keeper::last_gap_epoch() const {
  const keeper::Config config = parse_config(log_ ? log_->config() : "");
  return config.gaps().empty() ? 0 : config.gaps().rbegin()->epoch();
}

void Keeper::load() {
  make_folder(folder_);
  const std::optional<uint64_t> promise = read_number_file(folder_ / kPromiseName);
  fenced_epoch_ = promise.value_or(0);
  if (!gap_file_.empty()) noted_gap_ = read_number_file(gap_file_).value_or(0);
  if (std::filesystem::exists(folder_ / kLogName)) {
    log_ = RecordLog::open(folder_ / kLogName);
    has_gone_back_ =
        !sequence_file_.empty() && stamp().sequence < read_number_file(sequence_file_).value_or(0);
    const bool is_before_gap = stamp().epoch < noted_gap_;
    standing_ = log_->is_intact() && promise && !is_before_gap ? keeper::SOUND : keeper::DOUBTFUL;
    if (const Founding named = parse_config(log_->config()).founding(); named != kNoFounding)
      founding_ = named;
  }
  if (standing_ == keeper::DOUBTFUL)
    log("keeper_doubtful", "{} is a copy or is damaged, so it counts only once it has caught up",
        folder_.string());
  loaded_ = true;
}

bool Keeper::act(const keeper::Request& request, keeper::Answer& answer) {
  if (request.action_case() == keeper::Request::ACTION_NOT_SET) return true;
  if (request.has_give_up()) {
    lost_.insert(request.give_up());
    accepts_loss_ = request.accepts_loss();
    return true;
  }
  if (!may_join(founding_, request.founding()) || request.epoch() < promised_epoch()) return false;
  if (request.has_verify()) return verify(request.verify());
  if (request.has_fence()) return fence(request.epoch());
  if (request.has_append() || request.has_install()) write_founding(request.founding());
  if (request.has_append()) return append(request.append());
  if (request.has_install()) return install(request.install());
  if (request.of_host()) {
    answer.set_log_piece(host_copy_.read(request.fetch_offset(), kFetchBytes));
  } else if (log_) {
    answer.set_log_piece(log_->read(request.fetch_offset(), kFetchBytes));
  }
  return true;
}

bool Keeper::fence(uint64_t epoch) {
  // An epoch is granted once, so that two leaders never share one.
  if (epoch == promised_epoch()) return false;
  write_promise(epoch);
  return true;
}

bool Keeper::verify(uint64_t incarnation) {
  if (incarnation != first_incarnation_ + watch_.state(boot_ms()).spell) return false;
  verified_ = incarnation;
  lost_.clear();
  return true;
}

void Keeper::write_promise(uint64_t epoch) {
  reserve_.draw_for([&] { rewrite_file(folder_ / kPromiseName, number_file_text(epoch)); });
  fenced_epoch_ = epoch;
}

bool Keeper::append(const keeper::Request::Append& request) {
  if (!log_ || standing_ != keeper::SOUND || to_stamp(request.previous()) != stamp()) return false;
  // After a failed write or sync the file cannot be trusted, until a leader has replaced it.
  standing_ = keeper::DOUBTFUL;
  reserve_.draw_for([&] { log_->append(request.entry()); });
  log_->sync();
  lost_.clear();  // there is a leader, and they may yet return
  if (log_->size_bytes() > 2 * compact_bytes_ + kSlackBytes) compact();
  standing_ = keeper::SOUND;
  return true;
}

bool Keeper::install(const keeper::Request::Install& request) {
  const Stamp offered = to_stamp(request.entry().stamp());
  if (offered < stamp()) return false;
  if (request.page() == 0) {
    make_folder(folder_);
    reserve_.draw_for([&] { draft_ = RecordLog::create(folder_ / kDraftName); });
    draft_pages_ = 0;
    draft_stamp_ = offered;
  } else if (!draft_ || draft_stamp_ != offered || request.page() != draft_pages_) {
    return false;
  }
  // Only the last page has the stamp, so that a log which loses its end cannot pass for the whole.
  keeper::Entry page = request.entry();
  if (!request.last()) page.clear_stamp();
  reserve_.draw_for([&] { draft_->append(page); });
  ++draft_pages_;
  if (!request.last()) return true;
  keep_later_records(draft_->config());
  write_promise(promised_epoch());
  adopt_draft();
  standing_ = keeper::SOUND;
  return true;
}

// This disk may have the only trace of a confirmed commit. Links keep its files from the leader's clearing.
void Keeper::keep_later_records(const std::string& config_bytes) {
  const keeper::Config config = parse_config(config_bytes);
  if (!log_ || !may_join(founding_, config.founding()) || !is_given_up(config, stamp(), log_->config()))
    return;
  const Path kept = kept_folder_ / fmt::format("{}.{}", stamp().epoch, stamp().sequence);
  const Path mark = folder_ / fmt::format("kept-{}", kept.filename().string());
  if (exists(mark)) return;
  remove_all(kept);  // of an attempt that broke off
  make_folder(kept / folder_.filename());
  for (const Path& part : {Path("data"), folder_.filename() / kLogName})
    if (const Path from = folder_.parent_path() / part; exists(from)) link_or_copy(from, kept / part);
  for (const auto& entry : std::filesystem::recursive_directory_iterator(kept))
    if (entry.is_directory()) sync_folder(entry);
  sync_folder(kept);
  write_file(mark, "");
  log("later_records_kept",
      "this disk has writes that the cluster went on without; they and its files are in {}", kept.string());
}

void Keeper::compact() {
  invariant(log_.has_value(), "only a keeper with a log compacts");
  draft_pages_ = 0;  // no catch-up goes on in this draft
  reserve_.draw_for([&] {
    draft_ = RecordLog::create(folder_ / kDraftName);
    log_->copy_live_records(*draft_);
  });
  adopt_draft();
}

void Keeper::adopt_draft() {
  draft_.reset();
  if (log_) standing_ = keeper::DOUBTFUL;
  publish_file(folder_ / kDraftName, folder_ / kLogName);
  log_ = RecordLog::open(folder_ / kLogName);
  if (!log_->is_intact()) fail(Fault::kCorrupt, "{} reads back damaged", (folder_ / kLogName).string());
  compact_bytes_ = log_->size_bytes();
}

}  // namespace prefixsort
