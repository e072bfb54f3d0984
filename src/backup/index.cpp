#include "backup/index.h"

#include <charconv>
#include <map>
#include <mutex>
#include <regex>
#include <set>

#include "delta/hidden_urls.h"
#include "protocol/ids.h"
#include "protocol/rpc.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

constexpr std::string_view kIndex = "index-";
// Follows the index. Without it, the loss of an index would bring an earlier one back, or hide all backups.
constexpr const char* kCopy = ".copy";
constexpr size_t kDeletionsAtOnce = 16;

std::string index_name(uint64_t number) { return fmt::format("{}{}", kIndex, number); }

// Of an index, its copy or a draft. 0 for any other name.
uint64_t number_in(const std::string& name) {
  uint64_t number = 0;
  if (name.starts_with(kIndex))
    std::from_chars(name.data() + kIndex.size(), name.data() + name.size(), number);
  return number;
}

// Drafts end in 16 digits. Release 0.8.0 left out their leading zeros, but beside an index such a name may be
// an operator's copy with a date.
bool is_given_by_backups(const std::string& name) {
  static const std::regex given(
      R"(index-[1-9]\d*(\.copy|\.probe)?(\.[0-9a-f]{16})*|files/[0-9a-f]{16}-\d+-[0-9a-f]{16}(\.done)?(\.[0-9a-f]{12,16})?)");
  return std::regex_match(name, given);
}

// Of indexes, their copies and their drafts.
std::set<std::string> top_names(const BackupPlace& place) {
  std::set<std::string> names;
  place.list("", [&](const BackupPlace::Listed& one) {
    if (!one.is_folder && is_given_by_backups(one.name)) names.insert(one.name);
  });
  return names;
}

uint64_t highest_number(const std::set<std::string>& names) {
  uint64_t highest = 0;
  for (const std::string& name : names) {
    const uint64_t number = number_in(name);
    if (name == index_name(number) || name == index_name(number) + kCopy) highest = std::max(highest, number);
  }
  return highest;
}

bool is_sound(const BackupPlace& place, const pb::BackupFile& file) try {
  place.read(file);
  return true;
} catch (const Error& error) {
  as_damage(error);
  return false;
}

struct ListedChain {
  uint64_t bytes = 0;
  uint64_t stamps = 0;
};

struct ListedFiles {
  std::map<uint64_t, ListedChain> chains;  // up to one backup
  std::vector<pb::BackupFile> drafts;      // of the next, other than pieces
};

ListedFiles list_files(const BackupPlace& place, uint64_t number) {
  ListedFiles files;
  place.list(BackupPlace::kFiles, [&](const BackupPlace::Listed& one) {
    std::optional<pb::BackupFile> file = BackupPlace::parse_name(one.name);
    if (!file || one.is_folder || one.name != BackupPlace::name_of(*file)) return;
    file->set_bytes(one.bytes);
    if (file->number() == number + 1 && file->chain() == 0) files.drafts.push_back(*file);
    if (file->number() > number) return;
    files.chains[file->chain()].bytes += one.bytes;
    files.chains[file->chain()].stamps += one.stamp;
  });
  return files;
}

// The pieces have been read, but by other nodes, and maybe hours ago.
pb::TakedownList read_takedowns(const BackupPlace& place, const pb::Backup& backup) {
  auto list = parse<pb::TakedownList>(place.read(backup.takedowns()));
  for (pb::Takedown& takedown : *list.mutable_takedowns())
    complete_urls(takedown, *takedown.mutable_hidden());
  return list;
}

void check_is_whole(const BackupPlace& place, const pb::Backup& backup) {
  const pb::BackupReply stored = read_backup(place, backup);
  ListedFiles files = list_files(place, backup.number());
  Totals totals;
  for (const pb::BackupSpan& span : stored.spans().spans()) {
    totals += to_totals(span.totals());
    if (files.chains[span.top().chain()].bytes < span.stored_bytes())
      fail(Fault::kFailed, "{} has just lost a piece of {}, so no backup was made; run the command again",
           place.path(), BackupPlace::name_of(span.top()));
  }
  if (totals != to_totals(backup.totals()))
    fail(Fault::kFailed, "the spans do not add up to the table, so no backup was made");
}

// Carries on after a failure, and keeps the first. Thread-safe.
class Chores {
 public:
  bool attempt(const std::function<void()>& chore) try {
    chore();
    return true;
  } catch (const std::exception& error) {
    const std::lock_guard lock(mutex_);
    if (failure_.empty()) failure_ = error.what();
    if (fault_of(error) == Fault::kUnreachable) is_cut_off_ = true;
    return false;
  }
  bool is_cut_off() const { return is_cut_off_; }
  const std::string& failure() const { return failure_; }

 private:
  std::mutex mutex_;
  std::string failure_;
  std::atomic<bool> is_cut_off_ = false;
};

void clear_unneeded(const BackupPlace& place, const pb::BackupIndex& index, Chores& chores) {
  std::set<std::string> named;
  std::set<uint64_t> chains;
  std::set<uint64_t> numbers;
  uint64_t unknown = 0;  // a backup whose list cannot be read may need any file up to its number
  for (const pb::Backup& backup : index.backups()) {
    numbers.insert(backup.number());
    named.insert({BackupPlace::name_of(backup.spans()), BackupPlace::name_of(backup.takedowns())});
    if (backup.has_marks()) named.insert(BackupPlace::name_of(backup.marks()));
    pb::BackupSpans all;
    if (!chores.attempt([&] { all = parse<pb::BackupSpans>(place.read(backup.spans())); }))
      unknown = backup.number();
    for (const pb::BackupSpan& span : all.spans()) {
      named.insert({BackupPlace::name_of(span.top()), BackupPlace::name_of(span.model())});
      for (const pb::BackupFile& piece : span.earlier_tries()) named.insert(BackupPlace::name_of(piece));
      chains.insert(span.top().chain());
    }
  }
  const uint64_t newest = newest_backup(index).number();
  std::vector<std::string> unneeded;
  place.list(BackupPlace::kFiles, [&](const BackupPlace::Listed& one) {
    const std::optional<pb::BackupFile> file = BackupPlace::parse_name(one.name);
    if (!file || file->number() > newest || file->number() <= unknown || named.contains(one.name)) return;
    // What a dropped backup has added to a chain lies below the later pieces.
    if (chains.contains(file->chain()) && !numbers.contains(file->number())) return;
    if (!one.is_folder && is_given_by_backups(one.name)) unneeded.push_back(one.name);
  });
  for (const std::string& name : top_names(place)) {
    if (number_in(name) < newest) chores.attempt([&] { place.remove(name); });
  }
  Crew().share(unneeded.size(), kDeletionsAtOnce, [&](size_t at) {
    if (!chores.is_cut_off()) chores.attempt([&] { place.remove(unneeded[at]); });
  });
  place.sync();
}

}  // namespace

const pb::Backup& newest_backup(const pb::BackupIndex& index) {
  return index.backups().empty() ? pb::Backup::default_instance() : *index.backups().rbegin();
}

void check_spares_backups(const std::string& target, const BackupPlace::Options& options) {
  const std::string path = BackupPlace(target, options).path();
  for (size_t at = path.find('/') + 1; at < path.size(); at = path.find('/', at) + 1) {
    const std::string outer = path.substr(0, at);
    const std::string rest = path.substr(at);
    const bool may_clash = is_given_by_backups(rest.substr(0, rest.find('/'))) ||
                           (rest.starts_with(BackupPlace::kFiles) && rest != BackupPlace::kFiles);
    if (may_clash && options.roots.root_of(outer) && highest_number(top_names({outer, options})) > 0)
      fail(Fault::kBadInput, "{} lies among the files of the backups in {}; name another place", target,
           outer);
  }
}

pb::BackupReply read_backup_index(const BackupPlace& place) {
  for (pb::BackupReply reply;;) {
    const auto names = top_names(place);
    const uint64_t number = highest_number(names);
    if (number == 0) return {};
    const std::string name = index_name(number);
    try {
      if (names.contains(name + kCopy)) place.read_note(name + kCopy);
      *reply.mutable_index() = parse<pb::BackupIndex>(place.read_note(name));
    } catch (const Error& error) {
      if (!is_damage(error)) throw;
      if (highest_number(top_names(place)) != number) continue;
      reply.set_damaged_index(number);
      reply.set_warning(
          fmt::format("{0}; {1} and {1}{2} should be alike, so copy the sound one over the other",
                      error.what(), name, kCopy));
    }
    return reply;
  }
}

pb::BackupReply read_backup(const BackupPlace& place, const pb::Backup& backup) {
  pb::BackupReply reply;
  *reply.mutable_spans() = parse<pb::BackupSpans>(place.read(backup.spans()));
  *reply.mutable_takedowns() = read_takedowns(place, backup);
  if (backup.has_marks()) *reply.mutable_marks() = parse<pb::MarkRecord>(place.read(backup.marks()));
  std::set<std::string> models;
  for (const pb::BackupSpan& span : reply.spans().spans()) {
    if (span.has_model() && models.insert(BackupPlace::name_of(span.model())).second)
      place.read(span.model());
  }
  return reply;
}

pb::BackupReply survey_backup(const BackupPlace& place, const pb::Backup& backup) {
  pb::BackupReply reply;
  if (backup.number() == 0) {
    place.list("", [&](const BackupPlace::Listed& one) {
      const std::string& name = one.name;
      if (!name.starts_with('.') && number_in(name) != 1 && name + '/' != BackupPlace::kFiles &&
          !name.empty() && name != "lost+found")
        fail(Fault::kBadInput, "{} has no backup, but has {}; name a new or empty place", place.path(), name);
    });
  }
  place.make_folders();
  try {
    if (backup.number() != 0) {
      *reply.mutable_takedowns() = read_takedowns(place, backup);  // even if the rest is lost
      reply = read_backup(place, backup);
      reply.clear_marks();
    }
  } catch (const Error& error) {
    reply.set_warning(as_damage(error).what());
  }
  ListedFiles files = list_files(place, backup.number());
  // Spans take the models that an earlier try has left by their sizes alone, so those are checked here, once.
  reply.set_has_damaged_draft(
      !std::ranges::all_of(files.drafts, std::bind_front(is_sound, std::cref(place))));
  for (pb::BackupSpan& span : *reply.mutable_spans()->mutable_spans()) {
    const uint64_t chain = span.top().chain();
    const ListedChain& listed = files.chains[chain];
    if (listed.bytes < span.stored_bytes()) {
      reply.set_warning(fmt::format("one of the backup's files {}{}{:016x}-* is missing or cut short",
                                    place.path(), BackupPlace::kFiles, chain));
      span.clear_top();
    } else if (listed.stamps != span.stamps() || (chain / 2 + backup.number()) % kBackupsPerRound == 0) {
      reply.add_doubted_chains(chain);
      span.set_stamps(listed.stamps);
    }
  }
  return reply;
}

pb::BackupReply publish_backup(const BackupPlace& place, const pb::BackupStep::Publish& step) {
  pb::BackupIndex index = step.index();
  if (index.backups().empty()) fail(Fault::kUsage, "there is no backup to publish");
  pb::Backup& backup = *index.mutable_backups()->rbegin();
  // A list that has not changed keeps its name. It is written all the same, which mends any damage.
  const auto store = [&](const std::string& bytes, pb::BackupFile& file) {
    const pb::BackupFile own = BackupPlace::describe(0, backup.number(), BackupPlace::give_text(bytes));
    if (file.number() == 0 || own.checksum() != file.checksum()) file = own;
    place.write(file, BackupPlace::give_text(bytes));
  };
  const std::string name = index_name(backup.number());
  // Release 0.8.0 would clear the pieces of earlier tries away.
  const auto format = std::ranges::any_of(index.backups(), &pb::Backup::rests_on_tries)
                          ? BackupPlace::Format::kSecond
                          : BackupPlace::Format::kFirst;
  if (highest_number(top_names(place)) + 1 == backup.number()) {
    store(step.spans().SerializeAsString(), *backup.mutable_spans());
    store(step.takedowns().SerializeAsString(), *backup.mutable_takedowns());
    if (step.has_marks()) store(step.marks().SerializeAsString(), *backup.mutable_marks());
    check_is_whole(place, backup);
    place.write_note_once(name, index.SerializeAsString(), format);
  }
  pb::BackupReply reply = read_backup_index(place);
  if (reply.damaged_index() != 0) throw Error(Fault::kCorrupt, reply.warning());
  if (newest_backup(reply.index()).number() < backup.number())
    fail(Fault::kDisk, "cannot make {}{}: a folder has that name, or the last index is gone", place.path(),
         name);
  place.sync();
  if (newest_backup(reply.index()).id() != backup.id()) return reply;
  Chores chores;
  const auto copy = [&] { place.write_note(name + kCopy, reply.index().SerializeAsString(), format); };
  const bool is_copied = Chores().attempt(copy);
  chores.attempt([&] { clear_unneeded(place, reply.index(), chores); });
  if (!is_copied) chores.attempt(copy);  // there may be room now
  reply.set_untidy(chores.failure());
  return reply;
}

}  // namespace prefixsort
