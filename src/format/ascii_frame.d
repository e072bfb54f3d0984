src / format / ascii_frame.o : src / format / ascii_frame.cpp src / format / ascii_frame.h src / base /
    cpu.h src / text / bits.h src / text / room.h src / text / window.h
