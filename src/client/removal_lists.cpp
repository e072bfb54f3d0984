#include "client/removal_lists.h"

#include <fcntl.h>
#include <sodium.h>
#include <set>
#include <utility>

#include "base/error.h"

namespace prefixsort {

RemovalLists::RemovalLists(InputPieces keys, const std::vector<std::string>& prefixes, const Path& scratch,
                           const LineReaderOptions& reading)
    : keys_(scratch), prefixes_(scratch), digest_(crypto_generichash_BYTES_MIN, '\0') {
  crypto_generichash_state state;
  ::crypto_generichash_init(&state, nullptr, 0, digest_.size());
  const auto hash = [&](std::string_view bytes) {
    ::crypto_generichash_update(&state, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  };
  for (const std::string& prefix : std::set(prefixes.begin(), prefixes.end())) {
    // An unset variable in a script would otherwise take every key.
    if (prefix.empty() || prefix.size() > kMaxKeyBytes || prefix.find('\n') != std::string::npos)
      fail(Fault::kUsage,
           "--remove-prefix: a prefix cannot be empty, hold a line end, or be longer than a key");
    prefixes_.add(prefix + '\n');
    hash(prefix + '\n');
  }
  hash("\n");
  LineReader lines(std::move(keys), reading);
  std::string buffer(kMaxKeyBytes + 1, '\0');
  while (const size_t size = lines.read(buffer.data(), buffer.size())) {
    keys_.add({buffer.data(), size});
    hash({buffer.data(), size});
  }
  ::crypto_generichash_final(&state, reinterpret_cast<unsigned char*>(digest_.data()), digest_.size());
}

InputPieces RemovalLists::pieces(pb::Chunk::Role role) const {
  return [file = &of(role).file()]() mutable -> std::optional<InputPiece> {
    if (file == nullptr) return std::nullopt;
    const int copy = ::fcntl(std::exchange(file, nullptr)->descriptor(), F_DUPFD_CLOEXEC, 0);
    return InputPiece{.file = File(copy, "the keys to remove"), .is_chunk = true};
  };
}

}  // namespace prefixsort
