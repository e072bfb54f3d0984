#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <string>

#include "base/error.h"
#include "input/line_reader.h"
#include "strings/entry.h"

namespace prefixsort {

// Gives each test an empty folder.
class InputTest : public testing::Test {
 protected:
  InputTest() {
    std::string name = std::filesystem::temp_directory_path() / "prefixsort-input-XXXXXX";
    folder_ = std::filesystem::canonical(::mkdtemp(name.data()));
  }
  ~InputTest() override { std::filesystem::remove_all(folder_); }

  Path write(const std::string& name, std::string_view bytes) const {
    Path path = folder_ / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path, std::ios::binary) << bytes;
    return path;
  }

  Path folder_;
};

inline std::string read_all(InputPieces pieces, LineReaderOptions options = {}) {
  LineReader reader(std::move(pieces), std::move(options));
  static thread_local std::string buffer(kMaxKeyBytes + 1, '\0');
  std::string text;
  while (const size_t size = reader.read(buffer.data(), buffer.size())) {
    EXPECT_EQ(buffer[size - 1], '\n');
    text.append(buffer, 0, size);
  }
  return text;
}

// Expects kBadInput, with a message that holds `words`.
template <typename Action>
void expect_refusal(const std::string& words, const Action& action) {
  try {
    action();
    ADD_FAILURE() << "no error about " << words;
  } catch (const Error& error) {
    EXPECT_EQ(error.fault(), Fault::kBadInput) << error.what();
    EXPECT_NE(std::string(error.what()).find(words), std::string::npos) << error.what();
  }
}

// Lines of awkward bytes, some empty. The last may lack its LF.
inline std::string random_lines(std::mt19937_64& random, size_t bytes) {
  constexpr std::string_view kAlphabet("ab\0\xff\r", 5);
  const uint64_t mean_line_bytes = uint64_t{2} << (random() % 14);
  std::string text(bytes, '\n');
  for (char& byte : text)
    if (random() % mean_line_bytes != 0) byte = kAlphabet[random() % kAlphabet.size()];
  return text;
}

inline std::string with_last_line_end(const std::string& text) {
  return text.empty() || text.ends_with('\n') ? text : text + '\n';
}

}  // namespace prefixsort
