#include "input/listing/settled_listing.h"

#include <thread>

#include "input/test_support.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

class SettledListingTest : public InputTest {
 protected:
  Listing list(const std::string& pattern = "*/*") const { return {{folder_ / pattern}, {folder_}, folder_}; }
  // With an arrival before each walk.
  std::string read_busy(const std::function<Listing()>& walk) {
    const Listing settled = settle_listing([&] {
      write(fmt::format("new/{}", ++walks_), "");
      return walk();
    });
    return read_all(settled.shares({0}, 1));
  }
  void write_old(const std::string& name, const std::string& text) {
    fs::last_write_time(write(name, text), fs::file_time_type::clock::now() - std::chrono::hours(1));
  }

  int walks_ = 0;
};

TEST_F(SettledListingTest, StillFilesTakeTwoWalksAndANamedOneTakesOne) {
  write("in/a", "a");
  std::this_thread::sleep_for(std::chrono::milliseconds(30));  // until the folders' tick is over
  settle_listing([&] { return ++walks_, list(); });
  EXPECT_EQ(walks_, 2);
  settle_listing([&] { return ++walks_, list("in/a"); });
  EXPECT_EQ(walks_, 3);
}

TEST_F(SettledListingTest, AFileThatWalksMissAmongArrivalsIsFound) {
  write_old("in/a", "a");
  EXPECT_EQ(read_busy([&] { return list(walks_ < 4 ? "new/*" : "*/*"); }), "a\n");
}

TEST_F(SettledListingTest, AFileThatOnlyTheChosenWalkMissesIsNamed) {
  write_old("in/a", "a");
  write_old("done/b", "b");
  expect_refusal("in/a was moved", [&] {
    read_busy([&] {
      if (walks_ == 4) fs::rename(folder_ / "in/a", folder_ / "done/a");
      return list(walks_ == 4 ? "*/[!a]" : "*/*");
    });
  });
}

TEST_F(SettledListingTest, AFileOrFolderThatNoWalkShowsIsNamed) {
  write_old("in/a/1", "a");
  write_old("in/c/1", "c");
  for (const char* name : {"in/a/2", "in/b"}) {
    write_old(std::string(name) == "in/b" ? "in/b/1" : name, "b");
    expect_refusal(name, [&] {
      settle_listing([&] {
        fs::rename(folder_ / name, folder_ / ".away");
        const Listing files = list("in/*/*");
        fs::rename(folder_ / ".away", folder_ / name);
        return files;
      });
    });
  }
}

TEST_F(SettledListingTest, ArrivalsUnderSkippedNamesFailNothing) {
  write_old("in/a", "a");
  const auto begin_next = [&] {
    write("in/.part", "");
    write(".folder/b", "");
    fs::remove(folder_ / "in/latest");
    fs::create_symlink("a", folder_ / "in/latest");
  };
  begin_next();
  const std::string text = read_busy([&] {
    fs::rename(folder_ / "in/.part", folder_ / fmt::format("in/{}", walks_));
    fs::rename(folder_ / ".folder", folder_ / std::to_string(walks_));
    begin_next();
    return list();
  });
  EXPECT_EQ(text, "a\n");
}

TEST_F(SettledListingTest, RenamedArrivalsAndLinksToThemFailNothing) {
  write_old("in/a.txt", "a");
  write("in/part", "");
  const std::string text = read_busy([&] {
    fs::rename(folder_ / "in/part", folder_ / "in/checked");
    fs::rename(folder_ / "in/checked", folder_ / fmt::format("in/{}.txt", walks_));
    write("in/part", "");
    fs::create_symlink("../new", folder_ / "in/next");
    fs::rename(folder_ / "in/next", folder_ / "in/latest");
    return list("**/*.txt");
  });
  EXPECT_EQ(text, "a\n");
}

TEST_F(SettledListingTest, WhatComesJustBeforeTheWatchMayLeaveOrBeRenamed) {
  write_old("in/a", "a");
  const std::string text = read_busy([&] {
    if (walks_ == 3) {
      fs::rename(folder_ / "work", folder_ / ".archive");
      fs::rename(folder_ / "in/taken", folder_ / ".taken");
      fs::rename(folder_ / "in/b.part", folder_ / "in/b");
      fs::remove(folder_ / "in/dropped");
    }
    const Listing files = list();
    if (walks_ == 2) {
      write("work/.log", "");
      for (const char* name : {"in/taken", "in/b.part", "in/dropped"}) write_old(name, "b");
    }
    return files;
  });
  EXPECT_EQ(text, "a\nb\n");
}

TEST_F(SettledListingTest, ANewFileMayBeMovedPastEveryWalk) {
  write_old("in/a", "a");
  const std::string text = read_busy([&] {
    if (walks_ > 2) fs::rename(folder_ / "in/b", folder_ / ".away");
    const Listing files = list();
    if (walks_ > 2) fs::rename(folder_ / ".away", folder_ / "in/b");
    if (walks_ == 2) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));  // file times lag the clock
      write("in/b", "b");
    }
    return files;
  });
  EXPECT_EQ(text, "a\n");
}

TEST_F(SettledListingTest, AMoveThatEndsIsNoFailure) {
  write_old("in/a", "a");
  const Listing settled = settle_listing([&] {
    if (++walks_ == 2) fs::rename(folder_ / "in", folder_ / "done");
    return list();
  });
  EXPECT_EQ(settled.describe(), folder_ / "done/a");
}

TEST_F(SettledListingTest, ArrivalsMayChangeTheirNamesOrBeLinks) {
  write_old("in/a", "a");
  const std::string text = read_busy([&] {
    if (walks_ == 2) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));  // file times lag the clock
      write("in/b.part", "b");
      fs::create_symlink(folder_ / "in/a", folder_ / "in/0-latest");
    }
    if (walks_ == 3) fs::rename(folder_ / "in/b.part", folder_ / "in/b");
    return list();
  });
  EXPECT_EQ(text, "a\nb\n");
}

}  // namespace
}  // namespace prefixsort
