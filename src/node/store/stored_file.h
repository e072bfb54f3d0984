#pragma once

#include <optional>

#include "base/file.h"
#include "delta/compaction.h"
#include "format/key_file.h"
#include "protocol/ids.h"

// The names of the files in a data folder (docs/formats.md), and what a file itself says that it is.
namespace prefixsort {

constexpr std::string_view kDamagedPrefix = "damaged-";

std::string to_text(const pb::FileName& name);
std::string run_name(uint64_t source, uint32_t run);

// These accept only what a node would write itself, letter for letter.
std::optional<uint64_t> parse_job(std::string_view folder);
std::optional<pb::FileName> parse_name(uint64_t job, std::string_view file);
bool is_run_name(std::string_view file);

pb::FileName as_kind(pb::FileName name, pb::Kind kind);
// A layer's was that of a segment.
pb::FileName published_name(const pb::FileName& name);

// How a source knows its runs without reading them.
struct RunsMark {
  uint64_t bytes = 0;
  uint64_t digest = 0;  // 0 up to release 0.6.0

  void add(const KeyFile& run);
  bool operator==(const RunsMark&) const = default;
};

struct Content {
  pb::FileInfo info;
  RunsMark runs;                           // of a source
  bool are_runs_read = false;              // their keys have added up to the source's totals
  LayerFigures figures;                    // of a segment
  std::optional<int64_t> written_unix_ms;  // of a segment that is no delta
  uint64_t others_bytes = 0;               // in its bundle
  uint64_t parent_keys = 0;                // of a delta
  std::optional<uint64_t> wrong_parent;    // the digest of one with which its keys did not add up

  // Whether only reading them can show that the runs are this source's.
  bool has_unproven_runs() const;
  // One name's keys may be stored whole or as a delta, and with any model.
  bool has_form_of(const Content& other) const;
  // Whether this delta was made from that segment.
  bool fits(const pb::FileInfo& parent) const;
};

// Reads the metadata, and throws kCorrupt if that is not of a file which could have this name. If it
// `checks`, it first reads every byte against its checksums.
Content read_content(File file, const pb::FileName& name, bool checks = false);
// Reads every byte of a file, and of a source's runs after it. Throws kCorrupt.
Content check_content(std::vector<File> files, const pb::FileName& name);
// The bytes of a key file, which for a segment may be a part of a bundle.
std::unique_ptr<Medium> keys_in(File file, const pb::FileName& name);

// Whether they agree in their digests and, if they are recovery files, in the sources that they cover.
bool have_same_keys(const pb::FileInfo& one, const pb::FileInfo& other);

[[noreturn]] void fail_on_other_keys(const Path& path);
[[noreturn]] void fail_without_parent();
[[noreturn]] void fail_on_other_runs(const Path& source);

}  // namespace prefixsort
