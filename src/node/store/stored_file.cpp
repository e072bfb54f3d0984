#include "node/store/stored_file.h"

#include <array>
#include <charconv>
#include <span>

#include "delta/bundle.h"
#include "delta/segment.h"
#include "exchange/recovery/recovery_file.h"
#include "format/record_file.h"
#include "load/chunk_file.h"
#include "node/store/check_log.h"

namespace prefixsort {
namespace {

constexpr std::array<std::string_view, 7> kKindNames = {"unknown", "source",  "segment", "spare",
                                                        "chunk",   "damaged", "layer"};

uint64_t parse_hex(std::string_view text) {
  uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value, 16);
  return value;
}

// Of WORD-ID-SERIAL.
std::pair<uint64_t, uint64_t> parse_numbers(std::string_view file) {
  return {parse_hex(file.substr(file.find('-') + 1)), parse_hex(file.substr(file.rfind('-') + 1))};
}

bool could_be(const pb::FileInfo& info, const pb::FileName& name) {
  if (name.kind() == pb::KIND_SOURCE) return info.has_source() && to_key(info.name()) == to_key(name);
  if (name.kind() == pb::KIND_RECOVERY) return !info.has_source() && info.has_segment() == info.has_covers();
  return info.has_segment() && !info.has_covers();
}

Content content_of(const KeyFile& keys, const Path& path, uint64_t bytes, const pb::FileName& name) {
  Content content{read_metadata(keys)};
  pb::FileInfo& info = content.info;
  if (!could_be(info, name)) fail_on_other_keys(path);
  if (info.segment().has_parent()) {
    constexpr uint64_t kEnd = UINT64_MAX - 1;
    content.parent_keys =
        info.segment().kept().keys() + SpanReader(keys, kEnd).removed_below(kEnd) - keys.keys();
  }
  if (name.kind() == pb::KIND_SEGMENT) content.figures = figures_of(keys, info.segment());
  if (name.kind() == pb::KIND_SEGMENT && !info.segment().has_parent())
    content.written_unix_ms = InodeStatus::of({&path, 1}).written_unix_ms;
  content.others_bytes = bytes - keys.bytes();
  if (content.others_bytes > 0 && keys.is_indexed())
    content.others_bytes += keys.index().file().model_slot().bytes;
  content.runs = {info.bytes(), info.runs_digest()};
  info.clear_runs_digest();
  *info.mutable_name() = name;
  info.set_bytes(content.runs.bytes + bytes - content.others_bytes);
  return content;
}

Content content_of_chunk(const File& chunk, const pb::FileName& name) {
  Content content;
  *content.info.mutable_name() = name;
  content.info.set_bytes(chunk.size());
  return content;
}

// A file that 0.4.0 set aside has lost its kind with its name.
bool is_chunk(const File& file, const pb::FileName& name) {
  if (name.kind() != pb::KIND_DAMAGED) return name.kind() == pb::KIND_CHUNK;
  return starts_as_chunk(file);
}

}  // namespace

std::string to_text(const pb::FileName& name) {
  if (!pb::Kind_IsValid(name.kind())) fail(Fault::kUsage, "there is no such kind of file");
  return fmt::format("{}-{:x}-{:x}", kKindNames.at(name.kind()), name.id(), name.serial());
}

std::string run_name(uint64_t source, uint32_t run) { return fmt::format("run-{:x}-{:x}", source, run); }

std::optional<uint64_t> parse_job(std::string_view folder) {
  const uint64_t job = parse_hex(folder);
  return job_name(job) == folder ? std::optional(job) : std::nullopt;
}

std::optional<pb::FileName> parse_name(uint64_t job, std::string_view file) {
  const auto* word = std::ranges::find(kKindNames, file.substr(0, file.find('-')));
  if (word == kKindNames.end() || word == kKindNames.begin()) return std::nullopt;
  const auto kind = static_cast<pb::Kind>(word - kKindNames.begin());
  const auto [id, serial] = parse_numbers(file);
  // The leader tells only recovery files apart by their serial, and would take any other for its namesake.
  pb::FileName name = file_name(job, kind, id, kind == pb::KIND_RECOVERY ? serial : 0);
  return to_text(name) == file ? std::optional(std::move(name)) : std::nullopt;
}

bool is_run_name(std::string_view file) {
  const auto [source, run] = parse_numbers(file);
  return run_name(source, static_cast<uint32_t>(run)) == file;
}

pb::FileName as_kind(pb::FileName name, pb::Kind kind) {
  name.set_kind(kind);
  return name;
}

pb::FileName published_name(const pb::FileName& name) {
  return name.kind() == pb::KIND_LAYER ? as_kind(name, pb::KIND_SEGMENT) : name;
}

void RunsMark::add(const KeyFile& run) {
  bytes += run.bytes();
  digest = (3 * digest) + run.run_digest();
}

// A sifted source's runs have only some of its keys, and are never a copy.
bool Content::has_unproven_runs() const {
  return info.source().durable() && info.source().input().has_totals() && !info.source().has_sifted() &&
         runs.digest == 0 && !are_runs_read;
}

bool Content::has_form_of(const Content& other) const {
  return info.bytes() == other.info.bytes() && others_bytes == other.others_bytes &&
         to_key(info.segment().parent()) == to_key(other.info.segment().parent());
}

bool Content::fits(const pb::FileInfo& parent) const {
  const pb::Totals& kept = parent.segment().kept();
  return kept.keys() == parent_keys && wrong_parent != kept.digest() &&
         (!info.segment().has_parent_digest() || info.segment().parent_digest() == kept.digest());
}

Content read_content(File file, const pb::FileName& name, bool checks) {
  if (is_chunk(file, name)) {
    Content content = content_of_chunk(file, name);
    if (checks) check_chunk(std::move(file));
    return content;
  }
  const Path path = file.path();
  const uint64_t bytes = file.size();
  const KeyFile keys(keys_in(std::move(file), name));
  if (checks) keys.check();
  return content_of(keys, path, bytes, name);
}

Content check_content(std::vector<File> files, const pb::FileName& name) {
  File& file = files.front();
  if (is_chunk(file, name)) {
    Content content = content_of_chunk(file, name);
    content.info.set_chunk_digest(digest_chunk(std::move(file)));
    return content;
  }
  const Path path = file.path();
  const uint64_t bytes = file.size();
  const KeyFile keys(keys_in(std::move(file), name));
  keys.check();
  Content content = content_of(keys, path, bytes, name);
  content.are_runs_read = content.has_unproven_runs();
  RunsMark runs;
  Totals totals;
  for (File& stored : std::span(files).subspan(1)) {
    const KeyFile run(std::move(stored));
    run.check();
    runs.add(run);
    for (KeyFileCursor cursor(run); content.are_runs_read && cursor.next();)
      totals.add(cursor.entry().key, cursor.entry().count);
  }
  if (runs != content.runs ||
      (content.are_runs_read && totals != to_totals(content.info.source().input().totals())))
    fail_on_other_runs(path);
  return content;
}

std::unique_ptr<Medium> keys_in(File file, const pb::FileName& name) {
  return name.kind() == pb::KIND_SEGMENT ? open_member(std::move(file), name.id())
                                         : medium_of(std::move(file));
}

bool have_same_keys(const pb::FileInfo& one, const pb::FileInfo& other) {
  return digest_of(one) == digest_of(other) && one.has_covers() == other.has_covers() &&
         std::ranges::equal(one.covers().stretches(), other.covers().stretches());
}

void fail_without_parent() { fail(Fault::kMissing, "a delta's parent is not here"); }

void fail_on_other_runs(const Path& source) {
  fail(Fault::kCorrupt, "the runs beside {} are not those that it lists", source.string());
}

void fail_on_other_keys(const Path& path) {
  fail(Fault::kCorrupt, "{} does not hold the keys that its name stands for", path.string());
}

}  // namespace prefixsort
