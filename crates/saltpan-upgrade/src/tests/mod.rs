mod choice;
mod fields;
mod power_cuts;
