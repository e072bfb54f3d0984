#include "backup/index.h"

#include <charconv>
#include <set>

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

uint64_t highest_number(const std::map<std::string, uint64_t>& names) {
  uint64_t highest = 0;
  for (const auto& [name, bytes] : names) {
    const uint64_t number = number_in(name);
    if (name == index_name(number) || name == index_name(number) + kCopy) highest = std::max(highest, number);
  }
  return highest;
}

void clear_unneeded(const BackupPlace& place, const pb::BackupIndex& index) {
  std::set<std::string> named;
  std::set<uint64_t> chains;
  std::set<uint64_t> numbers;
  for (const pb::Backup& backup : index.backups()) {
    numbers.insert(backup.number());
    named.insert({BackupPlace::name_of(backup.spans()), BackupPlace::name_of(backup.takedowns())});
    for (const auto all = parse<pb::BackupSpans>(place.read(backup.spans()));
         const auto& span : all.spans()) {
      named.insert({BackupPlace::name_of(span.top()), BackupPlace::name_of(span.model())});
      chains.insert(span.top().chain());
    }
  }
  const uint64_t newest = newest_backup(index).number();
  std::vector<std::string> unneeded;
  for (const auto& [name, bytes] : place.list(BackupPlace::kFiles)) {
    const std::optional<pb::BackupFile> file = BackupPlace::parse_name(name);
    if (!file || file->number() > newest || named.contains(name)) continue;
    // What a dropped backup has added to a chain lies below the later pieces.
    if (!chains.contains(file->chain()) || numbers.contains(file->number())) unneeded.push_back(name);
  }
  for (const auto& [name, bytes] : place.list("")) {
    if (number_in(name) != 0 && number_in(name) < newest) place.remove(name);
  }
  Crew().share(unneeded.size(), kDeletionsAtOnce, [&](size_t at) { place.remove(unneeded[at]); });
}

}  // namespace

const pb::Backup& newest_backup(const pb::BackupIndex& index) {
  return index.backups().empty() ? pb::Backup::default_instance() : *index.backups().rbegin();
}

pb::BackupIndex read_backup_index(const BackupPlace& place) {
  for (;;) {
    const auto names = place.list("");
    const uint64_t number = highest_number(names);
    if (number == 0) return {};
    const std::string name = index_name(number);
    try {
      if (names.contains(name + kCopy)) place.read_note(name + kCopy);
      return parse<pb::BackupIndex>(place.read_note(name));
    } catch (const Error& error) {
      if (!is_damage(error)) throw;
      if (highest_number(place.list("")) == number)
        fail(error.fault(), "{0}; {1} and {1}{2} should be alike, so copy the sound one over the other",
             error.what(), name, kCopy);
    }
  }
}

pb::BackupReply read_backup(const BackupPlace& place, const pb::Backup& backup) {
  pb::BackupReply reply;
  *reply.mutable_spans() = parse<pb::BackupSpans>(place.read(backup.spans()));
  *reply.mutable_takedowns() = parse<pb::TakedownList>(place.read(backup.takedowns()));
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
    // Old indexes are deleted by the starts of their names.
    for (const auto& [name, bytes] : place.list("")) {
      if (!name.starts_with('.') && number_in(name) != 1 && name + '/' != BackupPlace::kFiles &&
          !name.empty() && name != "lost+found")
        fail(Fault::kBadInput, "{} has no backup, but has {}; name a new or empty place", place.path(), name);
    }
    return reply;
  }
  try {
    reply = read_backup(place, backup);
  } catch (const Error& error) {
    if (!is_damage(error)) throw;
    reply.set_warning(error.what());
  }
  reply.clear_takedowns();
  std::map<uint64_t, uint64_t> chain_bytes;
  for (const auto& [name, bytes] : place.list(BackupPlace::kFiles)) {
    const std::optional<pb::BackupFile> file = BackupPlace::parse_name(name);
    if (file && file->number() <= backup.number() && name == BackupPlace::name_of(*file))
      chain_bytes[file->chain()] += bytes;
  }
  for (pb::BackupSpan& span : *reply.mutable_spans()->mutable_spans()) {
    if (chain_bytes[span.top().chain()] >= span.stored_bytes()) continue;
    reply.set_warning(fmt::format("one of the backup's files {}{}{:016x}-* is missing or cut short",
                                  place.path(), BackupPlace::kFiles, span.top().chain()));
    span.clear_top();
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
  if (highest_number(place.list("")) + 1 == backup.number()) {
    store(step.spans().SerializeAsString(), *backup.mutable_spans());
    store(step.takedowns().SerializeAsString(), *backup.mutable_takedowns());
    place.write_note_once(name, index.SerializeAsString());
  }
  pb::BackupReply reply;
  *reply.mutable_index() = read_backup_index(place);
  if (newest_backup(reply.index()).id() != backup.id()) return reply;
  place.write_note(name + kCopy, reply.index().SerializeAsString());
  try {
    clear_unneeded(place, reply.index());
  } catch (const std::exception& error) {
    reply.set_warning(fmt::format("files that are no longer needed were left: {}", error.what()));
  }
  return reply;
}

}  // namespace prefixsort
