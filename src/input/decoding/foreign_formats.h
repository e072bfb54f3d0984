#pragma once

#include <functional>
#include <string>
#include <string_view>

// Content that is not lines of keys. Each check takes a head, as `read_head` gives it, and
// throws kBadInput with `name`, the format and what to do. Keys may be any bytes, so a magic number alone
// is not enough: the bytes after it must fit the format too.
namespace prefixsort {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// The first kHeadBytes, or all if there are fewer. White space tells nothing, so more is read behind it.
// `read` gives fewer bytes than it is asked for only at the end.
std::string read_head(const std::function<std::string(size_t offset, size_t size)>& read);

// Whether such a head has all that there was to read, and nothing but white space.
bool is_all_blank(std::string_view head);

// Archives, compressed data, UTF-16 and UTF-32.
void refuse_binary_format(std::string_view head, std::string_view name);

// What a failed download leaves: an HTML or XML error page, or a reply with its HTTP headers.
void refuse_web_page(std::string_view head, std::string_view name);

// For a file that is not compressed. If its name says that it is, it must look like keys, as it does when
// a browser has unpacked it.
void refuse_misnamed(std::string_view head, std::string_view name);

// Whether it has no control character but TAB, LF and CR.
bool is_text(std::string_view bytes);

}  // namespace prefixsort
