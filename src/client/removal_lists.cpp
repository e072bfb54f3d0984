#include "client/removal_lists.h"

#include <fcntl.h>
#include <sodium.h>
#include <utility>

#include "base/error.h"
#include "protocol/ids.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

InputPieces only(InputPiece piece) {
  return [left = std::make_shared<std::optional<InputPiece>>(std::move(piece))] {
    return std::exchange(*left, std::nullopt);
  };
}

InputPieces pieces_of(const ChunkFile& chunk) {
  const int copy = ::fcntl(chunk.file().descriptor(), F_DUPFD_CLOEXEC, 0);
  return only({.file = File(copy, "the keys to remove"), .is_chunk = true});
}

SourceRuns sort_keys(const ChunkFile& keys, const RemovalLists::Options& options) {
  if (keys.totals().keys == 0) return {};
  LineReader lines(pieces_of(keys));
  const auto new_path = [&] { return options.scratch / fmt::format("prefixsort-list-{:x}", random_id()); };
  const Runs runs = write_runs(lines, {.memory_bytes = options.memory_bytes,
                                       .expected_bytes = keys.totals().bytes,
                                       .file = kSourceRunOptions,
                                       .new_path = new_path});
  SourceRuns opened;
  for (const Path& path : runs.paths) {
    opened.push_back(std::make_unique<KeyFile>(File::open(path)));
    std::filesystem::remove(path);
  }
  return opened;
}

}  // namespace

void check_prefix(const std::string& prefix) {
  // An unset variable in a script would otherwise take every key, and a line of a CRLF file none.
  if (prefix.empty() || prefix.size() > kMaxKeyBytes || prefix.find('\n') != std::string::npos ||
      prefix.ends_with('\r'))
    fail(Fault::kUsage, "a prefix to remove cannot be empty, hold an LF, end in CR, or be longer than a key");
}

void read_list(InputPiece list, const LineReaderOptions& reading,
               const std::function<void(std::string_view lines)>& take) {
  const std::string name = list.file.path().string();
  LineReader lines(only(std::move(list)), reading);
  std::string buffer(kMaxKeyBytes + 1, '\0');
  for (bool first = true; const size_t size = lines.read(buffer.data(), buffer.size()); first = false) {
    if (first && std::string_view(buffer.data(), size).starts_with("\xef\xbb\xbf")) {
      fail(Fault::kBadInput,
           "{} starts with a byte order mark, which would be part of its first key. Save it without one and "
           "with LF line ends, as dos2unix does; if the key really starts so, put another first",
           name);
    }
    take({buffer.data(), size});
  }
}

RemovalLists::RemovalLists(const InputPieces& keys, const std::vector<std::string>& prefixes,
                           const Options& options)
    : sorted_(options.scratch), prefixes_(options.scratch), digest_(crypto_generichash_BYTES_MIN, '\0') {
  crypto_generichash_state state;
  ::crypto_generichash_init(&state, nullptr, 0, digest_.size());
  const auto hash = [&](std::string_view bytes) {
    ::crypto_generichash_update(&state, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  };
  for (const std::string& prefix : std::set(prefixes.begin(), prefixes.end())) {
    check_prefix(prefix);
    prefixes_.add(prefix + '\n');
    hash(prefix + '\n');
  }
  hash("\n");
  ChunkFile spool(options.scratch);
  while (std::optional<InputPiece> list = keys()) {
    read_list(std::move(*list), options.reading, [&](std::string_view lines) {
      spool.add(lines);
      hash(lines);
    });
  }
  ::crypto_generichash_final(&state, reinterpret_cast<unsigned char*>(digest_.data()), digest_.size());
  const SourceRuns runs = sort_keys(spool, options);
  std::string lines;
  for (SliceCursor sorted(runs, {}); sorted.next();) {
    lines.append(sorted.entry().key).push_back('\n');
    if (lines.size() > kMaxKeyBytes) sorted_.add(std::exchange(lines, {}));
  }
  if (!lines.empty()) sorted_.add(lines);
}

InputPieces RemovalLists::pieces(pb::Chunk::Role role) const { return pieces_of(of(role)); }

}  // namespace prefixsort
