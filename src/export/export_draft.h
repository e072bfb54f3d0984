#pragma once

#include <memory>
#include <string_view>

#include "input/input_file.h"

namespace prefixsort {

// A file that is written from start to end. It counts only once it is finished, and is then durable.
class Output {
 public:
  virtual ~Output() = default;
  virtual void write(std::string_view bytes) = 0;
  virtual void finish() = 0;
};

// Holds the files of an export until all are there, and *notes*: working files that are never published.
// Thread-safe.
class ExportDraft {
 public:
  virtual ~ExportDraft() = default;
  virtual std::unique_ptr<Output> create(const std::string& name) const = 0;
  virtual std::unique_ptr<Output> create_note(const std::string& name) const = 0;
  virtual InputFile open_note(const std::string& name) const = 0;
};

inline void write_whole(const std::unique_ptr<Output>& output, std::string_view bytes) {
  output->write(bytes);
  output->finish();
}

}  // namespace prefixsort
