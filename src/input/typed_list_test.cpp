#include "input/typed_list.h"

#include "input/listing/listing.h"
#include "input/test_support.h"

namespace prefixsort {
namespace {

using std::string_literals::operator""s;

class TypedListTest : public InputTest {
 protected:
  std::string numbered(std::string_view text) const {
    std::string lines;
    for_each_typed_line(File::open(write("list", text)), [&](std::string_view line, uint64_t number) {
      lines += fmt::format("{}:{} ", number, line);
    });
    return lines;
  }

  std::string read_listed(std::string_view text) const {
    return read_all(Listing({"@" + write("list", text).string()}, {folder_}, folder_).shares({0}, 1));
  }
};

TEST_F(TypedListTest, EveryWayToSaveAListGivesTheSameLines) {
  for (const char* text : {"x\n\ny\n", "x\n\ny", "x\r\n\r\ny\r\n", "x\r\ry\r", "x\r\n\ny\n\n\n",
                           "\xef\xbb\xbfx\r\n\r\n\xef\xbb\xbfy"})
    EXPECT_EQ(numbered(text), "1:x 3:y ") << fmt::format("{:?}", text);
  expect_refusal("list is text in UTF-16LE", [&] { numbered("\xff\xfex\0\r\0\n\0"s); });
}

TEST_F(TypedListTest, ALineThatNamesNoFileIsShownAsItIs) {
  write("a", "1\n");
  write("b ", "2\n");
  EXPECT_EQ(read_listed("a\r\n \t\r\nb \r\n"), "1\n2\n");
  expect_refusal("list, line 2 (\"a \"): cannot read", [&] { read_listed("a\na \n"); });
}

}  // namespace
}  // namespace prefixsort
