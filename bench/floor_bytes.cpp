// Prints the floor of one node: the size of its input files, sorted, front-coded and packed with zstd at
// level 1. It shares no code with the product.
//
// usage: floor_bytes FILE...

#include <fmt/format.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <deque>
#include <filesystem>
#include <fstream>
#include <span>
#include <string>
#include <vector>

namespace {

void append_number(std::string& out, size_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

std::string read_whole(const char* path) {
  std::string text(std::filesystem::file_size(path), '\0');
  if (!std::ifstream(path, std::ios::binary).read(text.data(), static_cast<std::streamsize>(text.size())))
    throw std::runtime_error(fmt::format("cannot read {}", path));
  return text;
}

void split_lines(std::string_view text, std::vector<std::string_view>& keys) {
  while (!text.empty()) {
    keys.push_back(text.substr(0, text.find('\n')));
    text.remove_prefix(std::min(text.size(), keys.back().size() + 1));
  }
}

// Each key is its LCP with the one before, and the rest of its line. The two go in separate streams,
// which packed smallest of the layouts tried.
std::array<std::string, 2> front_code(const std::vector<std::string_view>& keys) {
  std::array<std::string, 2> streams;
  std::string_view previous;
  for (const std::string_view key : keys) {
    const auto shared = static_cast<size_t>(std::ranges::mismatch(key, previous).in1 - key.begin());
    append_number(streams[0], shared);
    streams[1].append(key.substr(shared)).push_back('\n');
    previous = key;
  }
  return streams;
}

size_t packed_size(const std::string& bytes) {
  std::string packed(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size = ZSTD_compress(packed.data(), packed.size(), bytes.data(), bytes.size(), 1);
  if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
  return size;
}

}  // namespace

int main(int argc, char** argv) try {
  std::deque<std::string> texts;
  std::vector<std::string_view> keys;
  for (const char* path : std::span(argv + 1, argv + argc))
    split_lines(texts.emplace_back(read_whole(path)), keys);
  std::ranges::sort(keys);
  size_t bytes = 0;
  for (const std::string& stream : front_code(keys)) bytes += packed_size(stream);
  fmt::print("{}\n", bytes);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "floor_bytes: {}\n", error.what());
  return 1;
}
