#include "backup/index.h"

#include <charconv>
#include <map>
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

std::set<std::string> top_names(const BackupPlace& place) {
  std::set<std::string> names;
  place.list("", [&](const BackupPlace::Listed& one) { names.insert(one.name); });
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

void remove_if_damaged(const BackupPlace& place, const pb::BackupFile& file) try {
  place.read(file);
} catch (const Error& error) {
  if (!is_damage(error)) throw;
  place.remove(BackupPlace::name_of(file));
}

struct ListedChain {
  uint64_t bytes = 0;
  uint64_t stamps = 0;
};

// Up to that backup. Spans take the models that an earlier try at the next has left by their sizes alone, so
// those are checked here, once.
std::map<uint64_t, ListedChain> list_chains(const BackupPlace& place, uint64_t number) {
  std::map<uint64_t, ListedChain> chains;
  place.list(BackupPlace::kFiles, [&](const BackupPlace::Listed& one) {
    std::optional<pb::BackupFile> file = BackupPlace::parse_name(one.name);
    if (!file || one.name != BackupPlace::name_of(*file)) return;
    file->set_bytes(one.bytes);
    if (file->number() == number + 1 && file->chain() == 0) remove_if_damaged(place, *file);
    if (file->number() > number) return;
    chains[file->chain()].bytes += one.bytes;
    chains[file->chain()].stamps += one.stamp;
  });
  return chains;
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
  place.list(BackupPlace::kFiles, [&](const BackupPlace::Listed& one) {
    const std::optional<pb::BackupFile> file = BackupPlace::parse_name(one.name);
    if (!file || file->number() > newest || named.contains(one.name)) return;
    // What a dropped backup has added to a chain lies below the later pieces.
    if (!chains.contains(file->chain()) || numbers.contains(file->number())) unneeded.push_back(one.name);
  });
  for (const std::string& name : top_names(place)) {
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
    const auto names = top_names(place);
    const uint64_t number = highest_number(names);
    if (number == 0) return {};
    const std::string name = index_name(number);
    try {
      if (names.contains(name + kCopy)) place.read_note(name + kCopy);
      return parse<pb::BackupIndex>(place.read_note(name));
    } catch (const Error& error) {
      if (!is_damage(error)) throw;
      if (highest_number(top_names(place)) == number)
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
    for (const std::string& name : top_names(place)) {
      if (!name.starts_with('.') && number_in(name) != 1 && name + '/' != BackupPlace::kFiles &&
          !name.empty() && name != "lost+found")
        fail(Fault::kBadInput, "{} has no backup, but has {}; name a new or empty place", place.path(), name);
    }
  }
  try {
    if (backup.number() != 0) reply = read_backup(place, backup);
  } catch (const Error& error) {
    if (!is_damage(error)) throw;
    reply.set_warning(error.what());
  }
  reply.clear_takedowns();
  std::map<uint64_t, ListedChain> chains = list_chains(place, backup.number());
  for (pb::BackupSpan& span : *reply.mutable_spans()->mutable_spans()) {
    const uint64_t chain = span.top().chain();
    const ListedChain& listed = chains[chain];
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
  if (highest_number(top_names(place)) + 1 == backup.number()) {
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
