#pragma once

#include <forward_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "cdx/cdx_columns.h"

namespace prefixsort {

// A capture in an index: `SURT TIMESTAMP` and then either CDX columns or, in CDXJ, a JSON object.
// The text must outlive it.
class CdxLine {
 public:
  explicit CdxLine(std::string_view text);
  CdxLine(const CdxLine&) = delete;
  CdxLine& operator=(const CdxLine&) = delete;

  std::string_view text() const { return text_; }
  std::string_view urlkey() const { return urlkey_; }
  std::string_view timestamp() const { return timestamp_; }
  bool is_cdxj() const { return rest_.starts_with('{'); }

  // All fields that can be told, by pywb's names. Unless the line is understood in full, all that follows its
  // timestamp is the field "rest". The first two are "urlkey" and "timestamp".
  std::span<const CdxField> fields() const;
  // Also by wayback's names. JSON's null counts as absent.
  std::optional<std::string_view> field(std::string_view name) const;
  // The same, but throws kUsage if the field may lie in a part of the line that is not understood, or
  // if this is a CDX line and the name seems misspelt.
  std::optional<std::string_view> certain_field(std::string_view name) const;
  bool is_understood() const;
  // Throws kUsage if this is a CDX line, and no such line has the field.
  void check_can_have(std::string_view name) const;
  // Throws kUsage if this is a CDXJ line that lacks the field, but has a usual one whose name this seems a
  // slip for.
  void check_spelling(std::string_view name) const;
  // Leaves `text` as it is.
  void set_field(std::string_view name, std::string_view value);

 private:
  bool read_any_object() const;
  std::string_view keep(std::string text) const { return kept_.emplace_front(std::move(text)); }

  std::string_view text_;
  std::string_view urlkey_;
  std::string_view timestamp_;
  std::string_view rest_;
  mutable bool is_understood_ = false;
  mutable std::vector<CdxField> fields_;         // empty until they are needed
  mutable std::forward_list<std::string> kept_;  // names and values that are not in the text
};

// Throws kUsage if the line has too many bytes for which JSON takes six.
void check_escapes(const CdxLine& line);
// A field's name or value. Bytes that are not UTF-8 become U+FFFD.
void add_json(std::string& out, std::string_view text, bool is_string = true, bool in_ascii = false);
// One line of JSON in ASCII, as pywb writes it. Its clients would take other bytes for Latin-1, and some of
// them for line ends.
std::string to_json_line(std::span<const CdxField> fields);

// pywb's name for a field, such as "status" for wayback's "statuscode".
std::string_view pywb_name(std::string_view name);

}  // namespace prefixsort
